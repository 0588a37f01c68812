package grouping

import (
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// A partner may have seen a keyframe that shows the higher numbers, and this source not: it started a moment later, or its feed
// lost that one. It then publishes nothing until word of that could have come, or the two would give one number to different pictures.

const (
	// startWord is how long the relay takes to tell a new source of a partner that has started just before it.
	startWord = 1500 * time.Millisecond
	// laterWord is that for a source that is running, once the partner's group is whole.
	laterWord = 4 * time.Second
)

// awaitWord keeps the lower numbers off the air for some time, if there is a partner and a relay that can speak for it.
func (c *Cutter) awaitWord(d time.Duration) {
	if partner := c.Partner(); !c.wander.unsure || !partner.Current || !partner.Present {
		return
	}
	c.log.Info("the keyframes come just before a group boundary; waiting to hear how the partner numbers them", "at_most", d)
	c.quietUntil = time.Now().Add(d)
	for _, t := range c.tracks {
		t.abort()
	}
}

func (c *Cutter) quiet() bool { return c.wander.unsure && time.Now().Before(c.quietUntil) }

// noticeLoss takes a picture of the lead track, and waits for word if a keyframe that never came may have shown the higher numbers.
func (c *Cutter) noticeLoss(t *track, s fmp4.Sample) {
	due := c.grid.at(s.PTS() - tolerance(t.frame, c.length)) // the latest group that should have begun
	if !c.wander.unsure || due <= max(t.seq, c.lostUpTo) || t.seq < 0 {
		return
	}
	c.lostUpTo = due
	if late := t.start + slack - (grid{length: c.length}).boundary(t.seq+1); late+time.Duration(due-t.seq)*c.wander.rise > -rounding {
		c.awaitWord(c.length + laterWord)
	}
}

// gate is an Output that leaves out the groups that begin while it is shut.
type gate struct {
	Output
	shut     func() bool
	dropping bool
}

func (g *gate) Begin(seq uint64) error {
	if g.dropping = g.shut(); g.dropping {
		return nil
	}
	return g.Output.Begin(seq)
}

func (g *gate) Write(s fmp4.Sample) error {
	if g.dropping {
		return nil
	}
	return g.Output.Write(s)
}

func (g *gate) Finish() error {
	if g.dropping {
		return nil
	}
	return g.Output.Finish()
}
