package ingress_test

import (
	"strings"
	"testing"
	"time"
)

func hasMediaTime(t *testing.T) bool { return strings.HasPrefix(t.Name(), "TestWithMediaTime/") }

// These tests have sources that say nothing of their timestamps. Here each says that they are the media's own, as our library does of any.
func TestWithMediaTime(t *testing.T) {
	t.Run("true ages", TestTrueTimestampsGiveTrueAges)
	t.Run("a stall and a reconnect", TestTrueTimestampsGiveTrueAgesWithAStallAndAReconnect)
	t.Run("a stall", TestASourceWithoutTimestampsIsLiveOnceItHasCaughtUp)
	t.Run("hurried first groups", TestASourceWhoseFirstGroupsAreAllHurriedIsLive)
	t.Run("sound in batches", TestSoundWithoutTimestampsThatComesInBatchesIsDatedRightly)
	t.Run("any timestamps", TestSourcesAreDatedRightWhateverTheirFramesAndTimestamps)
	t.Run("a stalled opening", func(t *testing.T) { wantOnTimeAfterAStalledOpening(t, false, 60*time.Millisecond) })
}

func hasPeriod(t *testing.T) bool { return strings.HasPrefix(t.Name(), "TestWithAPeriod/") }

// These tests have sources whose timestamps tell no time. Here each declares its period.
func TestWithAPeriod(t *testing.T) {
	t.Run("an uneven start", TestALateSourceOfWholeGroupsKeepsItsAgeAfterAnUnevenStart)
	t.Run("a busy relay", TestALateSourceOfWholeGroupsKeepsItsAgeAtABusyRelay)
	t.Run("a stall within a frame", TestAStallWithinAFrameLeavesASourceWithoutTimestampsLive)
	t.Run("a backlog of whole groups", TestABacklogOfWholeGroupsIsNotFreshThoughNoPaceIsKnown)
	t.Run("a stalled opening", func(t *testing.T) {
		for _, unstamped := range []bool{false, true} {
			wantOnTimeAfterAStalledOpening(t, unstamped, 60*time.Millisecond)
		}
	})
}
