package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// A source that was paused sends each track's backlog in turn.
func TestCaptionsThatFollowTheVideosBacklogKeepTheirAge(t *testing.T) {
	const pauses, resumes = 40 * time.Second, 55 * time.Second
	for seed := range uint64(8) {
		for _, after := range []time.Duration{-2 * time.Second, -500 * time.Millisecond, 0, 500 * time.Millisecond, 3 * time.Second} {
			lines := unevenCaptions(seed, 0, 0)
			m := listed(t, everyTwoSeconds, captions)
			late := lines
			late.sent, late.waits = heldUp(pauses, resumes+after), seed >= 5
			e := m.encode("in1", "news", "main", 0, nil)
			e.air("captions", late)
			e.air("video", programme{sent: heldUp(pauses, resumes)})
			s := m.view("captions", media.DefaultBudget)
			m.run(70*time.Second - m.clock())
			s.wantNoOlderThan(t, lines, media.DefaultBudget)
			s.wantCaptions(t, lines, resumes+max(after, 0)+time.Second)
		}
	}
}

// wantCaptions demands all that were made since a time.
func (s *screen) wantCaptions(t *testing.T, lines programme, since time.Duration) {
	t.Helper()
	for n := 0; lines.begins(n) < s.m.clock()-time.Second; n++ {
		if lines.begins(n) > since && !slices.Contains(s.numbers(), 1000+n) {
			t.Errorf("the caption of %v never came", lines.begins(n))
		}
	}
}

func TestTimestampsThatStepBackOrTellNoTimeCostNoCaptionsAfterAPause(t *testing.T) {
	const pauses, resumes = 40 * time.Second, 46 * time.Second
	for name, stamp := range map[string]func(time.Duration) time.Duration{
		"a step back": stepAt(pauses, -30*time.Second),
		"a tenth":     func(at time.Duration) time.Duration { return at / 10 },
		"constant":    func(time.Duration) time.Duration { return time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			lines := unevenCaptions(1, pauses, resumes)
			lines.stamp = stamp
			m := listed(t, everyTwoSeconds, captions)
			e := m.encode("in1", "news", "main", 0, nil)
			e.air("captions", lines)
			e.air("video", programme{sent: heldUp(pauses, resumes)})
			s := m.view("captions", media.DefaultBudget)
			m.run(70*time.Second - m.clock())
			s.wantCaptions(t, lines, resumes+time.Second)
		})
	}
}
