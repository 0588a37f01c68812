package guess

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// segments dates a track without timestamps that sends several groups at once, at even intervals.
// A segment began when the one before was due. Numbers show whether a longer interval is made up.
type segments struct {
	seq        media.Seq     // the first of the latest segment,
	came       time.Time     // its arrival,
	silence    time.Duration // and the silence before it
	turn, step time.Duration // the usual time to a segment, and to a group
	late       time.Duration
	since      time.Time // when it was last on time
}

// begin takes the first group after a silence, and returns when its segment began. That is zero unless the silence before was as long.
// follows says that a segment or a backlog went before, and not live groups.
func (s *segments) begin(now time.Time, seq media.Seq, silence time.Duration, follows bool) (began time.Time) {
	even := (silence - s.silence).Abs() < silence/4
	took, groups := now.Sub(s.came), int64(min(seq-s.seq, maxNumberStep))
	if !follows {
		took, s.turn, s.late = silence, 0, 0
	}
	if s.seq, s.came, s.silence = seq, now, silence; s.turn > 0 {
		due := max(s.turn, time.Duration(groups)*s.step)
		s.late = max(s.late+took-due-due/numberDrift, 0)
	}
	if s.late < lateAt {
		s.since = now
	} else if now.Sub(s.since) >= lateForGood+took {
		s.turn, s.late = 0, 0
	}
	if !even || groups == 0 {
		return time.Time{}
	}
	if s.turn == 0 {
		s.turn, s.step = took, took/time.Duration(groups)
	} else if s.late < lateAt {
		s.turn, s.step = s.turn+(took-s.turn)/4, s.step+(took/time.Duration(groups)-s.step)/4
	}
	return now.Add(-max(took, s.turn+s.late))
}

// inSegment reports whether g is dated by its segment.
func (g *Group) inSegment() bool { return g != nil && !g.segment.IsZero() && g.rushed() }
