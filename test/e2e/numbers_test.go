package e2e

import (
	"fmt"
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
	main, _ := s.source("main", 0, justBefore(2500, 10*time.Millisecond))
	video := s.groupsOf("video")
	first := video()
	s.source("standby", 10, justBefore(int(first.Seq)+1, 46*time.Millisecond))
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
