package bbr

import "slices"

// A spell is a time of heavy loss with no queue. A policer's losses end once the sender has slowed to what
// gets through. A bad radio's do not, and cutting for them would take their share off the rate again and again.
type spell struct {
	rounds int
	// passed is how much of the pace got through in each of its latest rounds, in bytes a second.
	passed [16]float64
	spared int // packets since the last loss
}

const (
	// earlyRounds of a spell were sent partly before it began.
	earlyRounds = 2
	// sparedToEnd packets in a row end a spell.
	sparedToEnd = 24
)

// floor takes what got through in a congested round, and returns the most that has in the spell.
func (s *spell) floor(passed float64) float64 {
	if s.rounds++; s.rounds > earlyRounds {
		s.passed[s.rounds%len(s.passed)] = passed
	}
	return max(passed, slices.Max(s.passed[:]))
}

// pass follows every round.
func (s *spell) pass(r round) {
	if r.lost > 0 {
		s.spared = 0
	} else if s.spared += r.acked; s.spared >= sparedToEnd {
		*s = spell{}
	}
}
