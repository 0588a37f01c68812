package promises

import (
	"cmp"
	"slices"
)

// hiccupsFelt counts and sums those that held the recorder up during s. After each it needs as long again to catch up.
func (r *Record) hiccupsFelt(s Span) (count int, felt Time) {
	counted := -Forever // hiccups of different readers overlap
	for _, h := range slices.SortedFunc(slices.Values(r.Hiccups), func(a, b Span) int { return cmp.Compare(a.From, b.From) }) {
		if !(Span{h.From, h.To + h.To - h.From}).overlaps(s) || h.To <= counted {
			continue
		}
		if h.From >= counted {
			count++
		}
		felt, counted = felt+2*(h.To-max(h.From, counted)), h.To
	}
	return count, felt
}

// explains reports whether the recorder ran late enough during s to account for a delay.
func (r *Record) explains(delay Time, s Span) bool {
	count, felt := r.hiccupsFelt(s)
	return count > 0 && felt >= delay
}

// findLate is find for something that was due at a time, and was late by so much.
func (c *hearing) findLate(promise string, at, by Time, format string, args ...any) (void bool) {
	c.find(promise, at, format, args...)
	void = c.r.explains(by, Span{at - defaultBudget, at + max(by, margin)})
	f := &c.findings[len(c.findings)-1]
	f.By, f.Void, f.Known = by, void, !void && promise != "P3" && promise != "P1" && c.misdated(at)
	return void
}

// misdated reports whether a known bug can have cost the viewer its groups: hiccups stall the sources, and one with
// no clock keeps the error in its dates for as long as it lives. That matters once it exceeds a short budget's slack.
func (c *hearing) misdated(at Time) bool {
	return c.w.Budget < defaultBudget && slices.ContainsFunc(c.lives(), func(l *Life) bool {
		return l.NoClock && l.From < at && at < l.To+patience && c.r.explains(c.w.Budget-period, Span{l.From, min(at, l.To)})
	})
}

// findTimed is find for what any hiccup could cause. The sources run in the recorder, so each is a stall of theirs.
func (c *hearing) findTimed(promise string, at Time, format string, args ...any) (void bool) {
	return c.findLate(promise, at, 0, format, args...)
}
