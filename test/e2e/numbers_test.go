package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"
)

// justBefore encodes at 29.97 frames a second, with its first keyframe some time before a multiple of 2 s.
// From 44 ms before, keyframes take 30 s to show by themselves that their numbers are the higher.
func justBefore(group int, by time.Duration) string {
	return strings.Replace(testCard, "r=30", "r=30000/1001", 1) + encode +
		fmt.Sprintf("-tune zerolatency -video_track_timescale 90000 -output_ts_offset %f ", float64(2*group)-by.Seconds()) + toMP4
}

func TestALoneSourceWhoseKeyframesComeJustBeforeABoundaryStartsAtOnce(t *testing.T) {
	t.Parallel()
	s := newStudio(t)
	s.source("main", 0, justBefore(2500, 46*time.Millisecond))
	if g := s.groupsOf("video")(); g.Seq > 2510 {
		t.Errorf("the feed began with group 2499 or 2500, and the first to come was %d", g.Seq)
	}
}

func TestAStandbyWhoseKeyframesComeJustBeforeABoundaryTakesItsPartnersNumbers(t *testing.T) {
	t.Parallel()
	s := newStudio(t)
	video := s.groupsOf("video")
	main, startStandby := s.staggered(justBefore(2500, 10*time.Millisecond), justBefore(2501, 46*time.Millisecond))
	first := video()
	startStandby()
	for range 3 {
		video()
	}
	main.Kill()
	next := video()
	for next.Source != "standby" {
		next = video()
	}
	groups, ticks := int64(next.Seq-first.Seq), next.Frames[0].Timestamp-first.Frames[0].Timestamp
	if off := ticks - groups*2*90000; groups > 12 || off < -9000 || off > 9000 {
		t.Errorf("the standby's first group is %d groups and %d ticks after the main source's first", groups, ticks)
	}
}

func TestNumbersGoOnWhenAnEncoderAndItsPublisherStartAgain(t *testing.T) {
	t.Parallel()
	s := newStudio(t)
	args := testCard + encode + "-tune zerolatency -video_track_timescale 90000 "
	first, _ := s.source("main", 0, args+"-output_ts_offset 5000 "+toMP4)
	video := s.groupsOf("video")
	video()
	video()
	last := video()
	first.Kill()
	s.Relay("main").Kill() // so it comes back at a relay that it has never published at
	_, again := s.source("mid2", 0, args+"-output_ts_offset 100 "+toMP4)
	awaitOutput(t, again, `shift=`)
	for range 3 {
		next := video()
		if next.Seq <= last.Seq || next.Seq > last.Seq+10 {
			t.Fatalf("group %d follows %d", next.Seq, last.Seq)
		}
		last = next
	}

	// A receiver of that feed which starts later has only its times, and its relay's word.
	_, standby := s.source("standby", 10, args+"-output_ts_offset 106 "+toMP4)
	shifts := regexp.MustCompile(`shift=\S+`)
	awaitOutput(t, standby, shifts.FindString(again.Log()))
}

func TestALoneSourceThatCountsFromZeroIsNumberedFromUnixTime(t *testing.T) {
	t.Parallel()
	s := newStudio(t)
	s.source("main", 0, testCard+encode+"-tune zerolatency "+toMP4)
	if g := s.groupsOf("video")(); time.Since(time.Unix(2*int64(g.Seq), 0)).Abs() > time.Minute {
		t.Errorf("the first group is %d", g.Seq)
	}
}
