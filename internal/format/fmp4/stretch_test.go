package fmp4

import (
	"testing"
	"time"
)

func TestAGroupAfterAShortStepBackIsNoRepeat(t *testing.T) {
	const s = time.Second
	group := func(run uint32, at, born, shift time.Duration) Stretch {
		return StretchOf(WithRun(nil, Run{ID: run, Period: 2 * s, Shift: shift}), at+shift, 1960*time.Millisecond, time.Unix(0, int64(born)))
	}
	last := group(1, 100*s, 0, 0)
	if group(2, 101*s, 2*s, s).Repeats(last) {
		t.Error("a group that follows on across a step was taken for a repeat")
	}
	if !group(2, 100*s, 3*s/2, 3*s/2).Repeats(last) {
		t.Error("the same pictures were taken for new, since their dates differ as their shifts do")
	}
	for _, shift := range []time.Duration{s / 2, s, 2 * s} {
		if !group(2, 100*s, s/4, shift).Repeats(last) {
			t.Errorf("the same pictures with a shift of %v were taken for new", shift)
		}
	}
}

func TestBytesTellARepeatFromAStepOfAWholeGroup(t *testing.T) {
	const s = time.Second
	group := func(run, sum uint32, shift time.Duration) Stretch {
		frame := WithSeam(WithRun(nil, Run{ID: run, Period: 2 * s, Shift: shift}), Seam{Sum: sum})
		return StretchOf(frame, 100*s+shift, 1960*time.Millisecond, time.Unix(0, int64(shift)))
	}
	if last := group(1, 7, -2*s); !group(2, 7, 0).Repeats(last) || group(2, 8, 0).Repeats(last) {
		t.Error("only the group with the same first sample repeats the last")
	}
}

func TestTimesAreNotComparedAcrossALossOfTime(t *testing.T) {
	const s = time.Second
	before, after := FeedTime{100 * s, 0, time.UnixMilli(0)}, FeedTime{104 * s, 3 * s / 2, time.UnixMilli(5400)}
	if after.SameFeed(before, 2*s) || before.SameFeed(after, 2*s) {
		t.Error("the later group would seem 1.4 s late")
	}
}
