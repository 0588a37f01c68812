package ingress_test

import (
	"strings"
	"testing"
	"time"
)

func hasMediaTime(t *testing.T) bool { return strings.HasPrefix(t.Name(), "TestWithMediaTime/") }

// These tests have sources whose timestamps are true. Here each says so.
func TestWithMediaTime(t *testing.T) {
	t.Run("true ages", TestTrueTimestampsGiveTrueAges)
	t.Run("a stall and a reconnect", TestTrueTimestampsGiveTrueAgesWithAStallAndAReconnect)
	t.Run("a stalled opening", func(t *testing.T) { wantOnTimeAfterAStalledOpening(t, false, 60*time.Millisecond) })
}
