package ingress

import (
	"time"

	"github.com/hitless/hitless/internal/core/clock"
	"github.com/hitless/hitless/internal/core/guess"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// guessed dates a track that has no clock, by package guess.
type guessed struct{ k *track }

func (d guessed) frame(now time.Time, g *group, stamp time.Duration) {
	d.k.guess.Frame(now, g.guess, stamp, len(d.k.open) == 1)
}

func (guessed) followedBy(g, next *group) bool {
	waited := g.guess.FollowedBy(next.guess)
	g.Seamless = g.guess.Seamless()
	return waited
}

func (d guessed) begin(now time.Time, g *group) time.Time { return d.k.guess.Begin(now, g.guess) }

func (d guessed) end(now time.Time, g, next *group, alone bool) {
	var after *guess.Group
	if next != nil {
		after = next.guess
	}
	if d.k.guess.End(now, g.guess, after); alone {
		d.k.guess.AwaitLive(g.guess)
	}
	if !d.k.clock.Rests() {
		d.k.guess.AwaitTail(now, g.guess)
	}
	g.Seamless = g.guess.Seamless()
}

func (d guessed) ready(now time.Time, g *group) bool { return d.k.guess.Ready(now, g.guess) }

func (d guessed) finish(now time.Time, g *group) clock.Verdict {
	if !g.guess.Datable() {
		return clock.Verdict{Drop: true}
	}
	e := d.k.guess.Finish(now, g.guess, d.k.feed.Lag())
	return clock.Verdict{Drop: g.guess.Cut(), Short: e.Short, Born: e.Born, Earliest: e.Earliest}
}

func (d guessed) report() clock.Report {
	g := &d.k.guess
	return clock.Report{Timing: g.Timing(), Leeway: g.Leeway(), Awaited: g.Awaited(), Unheard: g.Unheard(), Undated: g.LastUndated(), Settles: g.Settles()}
}

// asSibling describes the track to those of its source that are guessed.
func (k *track) asSibling() (s guess.Sibling, live bool) {
	if k.guesses() {
		return k.guess.AsSibling()
	}
	f, r := k.clock.Flow(), &k.report
	s = guess.Sibling{Timing: r.Timing, Gap: r.Gap, Frames: f.Frames, Heard: f.Heard, Resumed: f.Resumed, Reached: f.Reached}
	if r.Unstamped {
		s.Hidden = f.Heard.Sub(f.Reached)
	}
	return s, r.State == wire.Live && k.dater == clocked{k}
}

// A date that has gone out can only be made earlier, and a group that is too old by it is dropped on the way.
// So while the estimator can't tell a rest from a stall, and that may cost the groups, the feed is told nothing.

// withheld is a message that waits, and the group that it is about.
type withheld struct {
	seq     media.Seq
	message wire.Message
}

// tell gives the feed a message about a group.
func (k *track) tell(now time.Time, seq media.Seq, m wire.Message) {
	if k.withholds() {
		k.withheld = append(k.withheld, withheld{seq, m})
	} else {
		k.feed.Apply(now, m)
	}
}

// tellFrame is tell without an allocation for each frame.
func (k *track) tellFrame(now time.Time, g *group, f media.Frame) {
	if k.withholds() {
		k.tell(now, g.Seq, wire.Frame{Tag: g.tag(), Data: f})
	} else {
		k.feed.Apply(now, wire.Frame{Tag: g.tag(), Data: f})
	}
}

// withholds reports whether the older dates would leave the groups too little of their budget.
func (k *track) withholds() bool {
	doubt := k.guess.Doubt()
	return doubt > 0 && (len(k.withheld) > 0 || doubt+k.report.Period > k.feed.LeastBudget()-media.MaxSkew)
}

// resolve passes on what has waited, if the estimator's doubt has ended.
func (k *track) resolve(now time.Time) {
	from, refund, ended := k.guess.Resolve(now)
	if !ended {
		return
	}
	for _, r := range []*wire.Report{&k.report, &k.whole} {
		if r.Head >= from {
			r.Born = r.Born.Add(refund)
		}
	}
	waiting := k.withheld
	k.withheld = nil
	for _, w := range waiting {
		if k.stride.placeOf(w.seq) >= from {
			w.message = younger(w.message, refund)
		}
		k.feed.Apply(now, w.message)
	}
	if refund > 0 {
		k.send(now)
	}
}

// distrust ends any doubt at once, with the older dates.
func (k *track) distrust(now time.Time) {
	k.guess.Distrust()
	k.resolve(now)
}

func younger(message wire.Message, by time.Duration) wire.Message {
	switch m := message.(type) {
	case wire.Progress:
		m.Born = m.Born.Add(by)
		return m
	case wire.Begin:
		m.Born = m.Born.Add(by)
		return m
	case wire.End:
		m.Born = m.Born.Add(by)
		return m
	}
	return message
}
