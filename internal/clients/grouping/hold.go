package grouping

import (
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// maxHeld bounds the bytes held back. No live feed brings as many while it is held, but a file does.
	maxHeld = media.MaxGroup
	// Input keeps pace once it has gained less than leastGain on the clock in calmTime.
	leastGain, calmTime = 100 * time.Millisecond, 500 * time.Millisecond
)

// hold is input that waits for its place on the channel's times.
type hold struct {
	fragments [][]fmp4.Sample
	size      int

	zero   time.Time // when its times were 0, as of its last gain on the clock,
	gained time.Time // and when that was; zero if it has had none
}

// add takes a fragment with which the input has reached some time.
func (h *hold) add(samples []fmp4.Sample, reached time.Duration, now time.Time) {
	h.fragments = append(h.fragments, samples)
	for _, s := range samples {
		h.size += max(len(s.Data), 128) // what a sample costs to hold, however small
	}
	switch zero := now.Add(-reached); {
	case h.zero.IsZero():
		h.zero = zero
	case h.zero.Sub(zero) >= leastGain:
		h.zero, h.gained = zero, now
	}
}

func (h *hold) full() bool { return h.size > maxHeld }

// catchingUp reports whether the input is a backlog. To put that on the clock would leave it ahead for good.
func (h *hold) catchingUp(now time.Time) bool { return now.Sub(h.gained) < calmTime && !h.full() }
