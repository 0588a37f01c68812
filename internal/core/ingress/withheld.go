package ingress

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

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
		k.tell(now, g.seq, wire.Frame{Tag: g.tag(), Data: f})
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
