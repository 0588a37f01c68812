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

	unchallenged time.Time // since when edges have watched it, and none has seen it late either
	established  bool
}

// update takes the source's progress, and whether edges are watching and see no lag. With none watching, it may trail a partner unseen.
func (p *pace) update(now time.Time, borneOut bool, r *wire.Report) {
	due := p.born.Add(r.Stride.Span(p.seq, r.Head, r.Period))
	if r.Life != p.life || !r.Steady || r.Head < p.seq || r.Born.Sub(due).Abs() > onPace {
		*p = pace{life: r.Life, seq: r.Head, born: r.Born, unchallenged: now}
	}
	if !borneOut {
		p.unchallenged = now
	}
	p.established = p.established || r.Born.Sub(p.unchallenged) >= timetable.LateForGood
}
