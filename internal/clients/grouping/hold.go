package grouping

import (
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// maxHeld bounds the bytes held back. No live feed brings as many while it is held, but a file does.
	maxHeld = media.MaxGroup
	// Input keeps pace once it has gained less than leastGain on the clock in calmTime. A backlog that shrinks slowly
	// is given up to slowGain, which is less than the fastest clock takes.
	leastGain, calmTime, slowGain = 100 * time.Millisecond, 500 * time.Millisecond, 900 * time.Millisecond
)

// hold is input that waits for its place on the channel's times.
type hold struct {
	fragments [][]fmp4.Sample
	size      int
	gains
}

// add takes a fragment with which the input has reached some time.
func (h *hold) add(samples []fmp4.Sample, reached time.Duration, now time.Time) {
	h.fragments = append(h.fragments, samples)
	for _, s := range samples {
		h.size += max(len(s.Data), 128) // what a sample costs to hold, however small
	}
	h.take(reached, now)
}

func (h *hold) full() bool { return h.size > maxHeld }

// catchingUp reports whether the input is a backlog. To put that on the clock would leave it ahead for good.
func (h *hold) catchingUp(now time.Time) bool { return now.Before(h.until) && !h.full() }

// gains follows an input that comes sooner than it ever has.
type gains struct {
	zero   time.Time // when its times were 0, as of its last gain on the clock,
	gained time.Time // and when that was
	until  time.Time // the next would have come, if it were a backlog
	total  time.Duration
}

func (g *gains) take(reached time.Duration, now time.Time) {
	switch zero := now.Add(-reached); {
	case g.zero.IsZero():
		g.zero, g.gained = zero, now
	case g.zero.Sub(zero) >= leastGain:
		*g = gains{zero, now, now.Add(min(max(2*now.Sub(g.gained), calmTime), slowGain)), g.total + g.zero.Sub(zero)}
	}
}

// opensWithBacklog reports whether the input has gained on the clock ever since it began. Until that ends, only a partner shows how old it is.
func (l *timeline) opensWithBacklog(channel client.Timeline, now time.Time) bool {
	if l.keptPace {
		return false
	}
	backlog := !channel.Live && now.Before(l.opening.until) && l.opening.total < maxLead && !l.held.full()
	l.keptPace = !backlog && now.Sub(l.steps.began) >= calmTime
	return backlog
}

// reached returns the time by which to place the input. One that has been held up while it waited would have got further.
func (l *timeline) reached() time.Duration {
	if l.released {
		return l.steps.reached()
	}
	return l.steps.promptest()
}
