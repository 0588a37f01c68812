package feed

import (
	"time"

	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// onPace is the allowed skew, and what dates can be out by.
const onPace = media.MaxSkew + 100*time.Millisecond

// pace finds out whether a local source is wire.Report.Established. An edge that has only just come can't see that.
type pace struct {
	life wire.Life
	seq  media.Seq // since which it has neither gained nor lost time,
	born time.Time // and when that began

	unchallenged time.Time // since when no edge has seen it late either
	established  bool
}

// update takes the source's progress, and the lag that edges have seen.
func (p *pace) update(now time.Time, lag time.Duration, r *wire.Report) {
	due := p.born.Add(r.Stride.Span(p.seq, r.Head, r.Period))
	if r.Life != p.life || !r.Steady || r.Head < p.seq || r.Born.Sub(due).Abs() > onPace {
		*p = pace{life: r.Life, seq: r.Head, born: r.Born, unchallenged: now}
	}
	if lag > onPace {
		p.unchallenged = now
	}
	p.established = p.established || r.Born.Sub(p.unchallenged) >= timetable.LateForGood
}
