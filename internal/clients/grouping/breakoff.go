package grouping

import (
	"cmp"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Overdue is how late input is when a group that only waits to see what follows it goes out. Sound may
// trail its picture by 0.7 s, and the group must still fit a default budget.
const Overdue = 400 * time.Millisecond

// BreakOff takes word that the input has stopped, for good or for longer than viewers can wait. It finishes the groups whose pictures
// have all come. Sound trails its picture in most feeds, so the little that it lacks of such a group is filled with silence.
func (c *Cutter) BreakOff() error {
	for _, t := range c.tracks {
		if t.video && t.open && t.inner.seen && !t.inner.ran && t.dts+t.last-t.startDTS >= c.length-rounding {
			if err := c.release(t); err != nil {
				return err
			}
			if t.open {
				if err := t.finish(); err != nil {
					return err
				}
			}
		}
	}
	for _, t := range c.tracks {
		if lead := c.lead; !t.video && t.open && lead != nil && (lead.seq > t.seq || lead.seq == t.seq && lead.adjacent) {
			if err := c.fillUp(t); err != nil {
				return err
			}
		}
	}
	return nil
}

// fillUp ends a group of sound with silence, unless it lacks over half.
func (c *Cutter) fillUp(t *track) error {
	boundary := c.due(t)
	for _, s := range t.filler.until(boundary, c.length/2) {
		t.filled = s.PTS() + s.Length()
		if err := c.audio(t, s); err != nil {
			return err
		}
	}
	return nil
}

// awaitInput has the Cutter break off if a steady flow stops, at the last moment for viewers with the default budget.
// A slate would take the sound's place before then.
func (s *Source) awaitInput(now time.Time) {
	const delivery = 200 * time.Millisecond
	wait := max(media.DefaultBudget-media.MaxSkew-delivery-s.Group, leastLoss)
	if channel, _ := s.times.mesh.Timeline(); channel.Slate {
		wait = leastLoss
	}
	if s.stopped == nil {
		s.stopped = time.AfterFunc(time.Hour, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			if s.cutter.hasFirstGOP() && len(s.times.held.fragments) == 0 {
				_ = cmp.Or(s.list(), s.cutter.endFirstGOP())
			} else {
				_ = cmp.Or(s.cutter.endShortGOP(), s.cutter.BreakOff()) // the next Write meets any error too
			}
		})
	}
	switch c := s.cutter; {
	case c.hasFirstGOP() && len(s.times.held.fragments) == 0: // a backlog's next fragment would have come by then
		s.stopped.Reset(min(wait+delivery/2, s.Group*7/10) - time.Since(now))
	case c.hasShortGOP(): // the next fragment is due at the boundary, or else a whole group later
		due := s.times.steps.lead.pace.zero.Add(c.grid.boundary(c.lead.seq+1) - s.times.total())
		s.stopped.Reset(time.Until(due) + Overdue)
	case now.Sub(s.times.silence.ended) > leastLoss:
		s.stopped.Reset(wait - time.Since(now))
	default:
		s.stopped.Stop()
	}
}
