package splice

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Any fresh group will do for a newcomer's first. A viewer who comes from another relay needs the one after its
// last, and the best source may have started since. So that counts as trouble, and the group is fetched from a standby.

// ResumeAt says that a viewer needs every fresh group from seq on. It counts until the first is delivered.
func (s *Splicer) ResumeAt(seq media.Seq) {
	if !s.output.Started && (s.resumesAt == nil || seq < *s.resumesAt) {
		s.resumesAt = &seq
		s.host.Wake(s)
	}
}

// SetEarliest is for a contract.Recaller.
func (s *Splicer) SetEarliest(seq media.Seq) { s.earliest = seq }

// ResumeLater is ResumeAt for a slate, whose viewers have had a real source's groups since.
func (s *Splicer) ResumeLater(seq media.Seq) {
	if s.resumesAt != nil {
		*s.resumesAt = max(*s.resumesAt, seq)
	}
}

// leavesMoverOut reports whether c's groups begin after one that a viewer needs, and that another source may supply in time.
func (s *Splicer) leavesMoverOut(now time.Time, c *candidate) bool {
	if s.resumesAt == nil || s.output.Started {
		return false
	}
	first := s.offered(now, c, false)
	if first == nil || first.Seq < *s.resumesAt+s.edge.Stride.Step() {
		return false
	}
	seq := first.Seq - s.edge.Stride.Step()
	tooOld := now.Sub(s.reportedBirth(c, seq)) > max(s.least, media.DefaultBudget)-s.edge.Cover-s.lineMargin()
	return slices.ContainsFunc(s.candidates, func(other *candidate) bool {
		// An encoder whose keyframes are merely later has it only for now, and the way back from that one skips more.
		return other.Source != c.Source && s.mayHave(now, other, seq) && (!tooOld || !c.Clock.OwnClock(other.Clock))
	})
}

// passesMover reports whether early frames of a group would take a viewer past one that another source may yet supply.
func (s *Splicer) passesMover(c *candidate, seq media.Seq) bool {
	return s.resumesAt != nil && !s.output.Started && seq > *s.resumesAt &&
		slices.ContainsFunc(s.candidates, func(other *candidate) bool { return other.Source != c.Source && other.Live() && other.Aligned() })
}

// mayHave reports whether c's source has begun a group that is still fresh, and has not shown that it lacks it.
func (s *Splicer) mayHave(now time.Time, c *candidate, seq media.Seq) bool {
	if !c.Live() && !c.leftWhole(seq) || !c.Aligned() || c.Clock == nil || c.Report.Head < seq {
		return false
	}
	if g := c.Hold.Copy(seq); g != nil {
		return !g.Dead && s.fresh(now, s.bornOf(c, g))
	}
	// Cached groups come in order, so any later one shows that this is not among them.
	return len(c.Hold.Since(seq)) == 0 && s.fresh(now, s.reportedBirth(c, seq))
}
