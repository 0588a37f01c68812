package splice

import (
	"crypto/sha256"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// A standby may send the lead's events under other numbers. Once two have shown how far apart
// the counts are, one that the lead leaves out is taken from the standby, under the lead's number.

// recentEvents is how many are compared, which is enough for the skew.
const recentEvents = 8

// counts is how much higher than one connection another numbers the same events. It may have wrapped round.
type counts struct {
	lead, own wire.Life
	ahead     media.Seq
}

// numberOf returns the number that the lead gives a copy's event, as far as that is known.
func (s *Splicer) numberOf(c *candidate, g *feed.Copy) media.Seq {
	if k := c.counts; s.countsApart(c) && g.Life == k.own && int64(g.Seq-k.ahead) >= 0 {
		return g.Seq - k.ahead
	}
	return g.Seq
}

// countsApart reports whether c's source is known to send the lead's events under other numbers.
func (s *Splicer) countsApart(c *candidate) bool {
	return c.counts.ahead != 0 && c.counts.lead == s.active.Report.Life && c.counts.own == c.Report.Life
}

// compareCounts looks for two different events that the lead and c's source both sent.
// Their numbers hold only until the two are seen to disagree.
func (s *Splicer) compareCounts(c *candidate) {
	l, copies := s.events.ledger, c.Hold.Copies()
	l, copies = l[max(len(l)-recentEvents, 0):], copies[max(len(copies)-recentEvents, 0):]
	k := counts{lead: s.active.Report.Life, own: c.Report.Life}
	if s.leads(c) || s.holdsCues() || len(l) == 0 || c.compared == [2]media.Seq{l[len(l)-1].seq, c.Done} {
		return
	}
	c.compared = [2]media.Seq{l[len(l)-1].seq, c.Done}
	compare := func(old entry, ahead media.Seq) (same, known bool) {
		g := c.Hold.Copy(old.seq + ahead)
		if old.life != k.lead || g == nil || !g.Whole || g.Life != k.own {
			return false, false
		}
		e := s.entryOf(c, g)
		return e.sum == old.sum && e.born.Sub(old.born).Abs() <= unknownSkew, true
	}
	// agreed returns how many different events bear a difference out, or -1 if one belies it.
	agreed := func(ahead media.Seq) int {
		sums := map[[sha256.Size]byte]bool{}
		for _, old := range l {
			if same, known := compare(old, ahead); same {
				sums[old.sum] = true
			} else if known {
				return -1
			}
		}
		return len(sums)
	}
	if s.countsApart(c) && agreed(c.counts.ahead) >= 0 {
		return
	}
	if c.counts = k; agreed(0) > 0 {
		return
	}
	for _, old := range l {
		for _, g := range copies {
			if ahead := g.Seq - old.seq; s.bornOf(c, g).Sub(old.born).Abs() <= unknownSkew && agreed(ahead) > 1 {
				c.counts.ahead = ahead
				return
			}
		}
	}
}
