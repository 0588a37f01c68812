package fanout

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// A track that is being spliced only moves forward. So if it has had shorter budgets than a tap's or a
// mover's, a second watch fetches its past, and ends where the track begins.

// recallWait bounds how long that may keep either from the groups that are here. Tuned HLS players wait for 1.5 s.
const recallWait = time.Second

// ReachBack is for a viewer that needs every group from seq on. If its budget is a long one, it
// waits until the track has as much of that past as can be had.
func (c Hold) ReachBack(seq media.Seq) {
	if v := c.Look(); c.Budget <= media.DefaultBudget || c.IsState || v.Events || v.Cues || v.reaches(seq) || !c.awaitSource() {
		return
	}
	c.hub.reportDemand(c.Track) // so that it keeps what it gets
	c.hub.mu.Lock()
	defer c.hub.mu.Unlock()
	if !c.lacks(seq, c.Budget) {
		return
	}
	// One fetch runs at a time, and the next is for all who have come meanwhile.
	r := c.nextRecall
	if r == nil {
		r = &recall{from: seq}
	}
	c.nextRecall, r.from, r.budget = r, min(r.from, seq), max(r.budget, c.Budget)
	if c.await(c.recalling); c.nextRecall == r {
		if !c.lacks(r.from, r.budget) {
			c.nextRecall = nil
			return
		}
		c.nextRecall, c.recalling = nil, c.fetch(r.budget, r.from)
		r.done = c.recalling
	}
	if c.lacks(seq, c.Budget) {
		c.await(r.done)
	}
}

// ReachNewest is for a joiner. If the track is just beginning, and its groups are so long that only a long budget has room for the newest, it has that fetched.
func (c Hold) ReachNewest() {
	if v := c.Look(); c.Budget <= media.DefaultBudget || v.Latest() != nil {
		return
	}
	go func() {
		if !c.awaitSource() {
			return
		}
		if v := c.Look(); v.Latest() == nil && v.Info.Period > media.DefaultBudget/2 {
			c.ReachBack(max(v.Open.Seq, 1) - 1)
		}
	}()
}

// recall is a fetch of the past that some movers wait for.
type recall struct {
	from   media.Seq
	budget time.Duration
	done   <-chan struct{} // nil until it has begun
}

// lacks reports whether a fetch may bring the track a group that is within a budget. It needs Hub.mu.
func (t *Track) lacks(seq media.Seq, budget time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.restore(nil)
	since, kept := time.Now().Add(-budget), time.Now().Add(-t.judgedBudget())
	return !t.view.reaches(seq) && (since.Before(t.reach) || since.Add(recallWait/10).Before(kept))
}

// await lets go of Hub.mu until a fetch, if any, is over.
func (t *Track) await(done <-chan struct{}) {
	if done != nil {
		t.hub.mu.Unlock()
		defer t.hub.mu.Lock()
		<-done
	}
}

// awaitSource waits for a track that has just begun to hear from one. Until then its request upstream
// may not have gone, and with a long budget beside it that would bring all the past before anything fresh.
func (t *Track) awaitSource() bool {
	giveUp := time.After(recallWait)
	for v := t.Look(); v.Info.Timescale == 0; v = t.Look() {
		select {
		case <-v.Changed:
		case <-giveUp:
			return false
		}
	}
	return true
}

// reaches reports whether the track began no later than a group, or has no source to ask for it.
func (v *View) reaches(seq media.Seq) bool {
	if len(v.Groups) > 0 {
		return v.Groups[0].Seq <= seq
	}
	return v.Open.Attempt != 0 && v.Open.Seq <= seq || v.Condition == contract.Unavailable || v.Condition == contract.Ended
}

// recall is fetch for a tap. It returns nil if there is nothing to fetch, and needs Hub.mu.
func (t *Track) recall(budget time.Duration) <-chan struct{} {
	since := time.Now().Add(-budget)
	if t.IsState || t.Look().Cues || !since.Before(t.reach) {
		return nil
	}
	t.reach = since
	return t.fetch(budget, 0)
}

// fetch asks for the past from a group on. It returns a channel that is closed when that has come or been given up, or nil if it can't ask.
func (t *Track) fetch(budget time.Duration, from media.Seq) <-chan struct{} {
	sink, done := recalled{make(chan *media.Group, 256), from}, make(chan struct{})
	demand, err := t.hub.cfg.Edge.Watch(t.Key.Channel, t.Key.Name, budget, sink)
	if err != nil {
		return nil
	}
	go func() {
		defer close(done)
		defer demand.Close()
		giveUp := time.NewTimer(recallWait)
		defer giveUp.Stop()
		var groups []*media.Group
		for v := t.Look(); !t.prepend(groups) && (from == 0 || !v.reaches(from)); {
			select {
			case g := <-sink.groups:
				groups = append(groups, g)
			case <-v.Changed:
				v = t.Look()
			case <-giveUp.C:
				return
			}
		}
	}()
	return done
}

// prepend reports whether some groups have reached the track's first. If they lead up to it, those before are put ahead of it.
func (t *Track) prepend(groups []*media.Group) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	held := slices.Concat(t.past.groups, t.view.Groups)
	if len(held) == 0 || len(groups) == 0 || groups[len(groups)-1].Seq < held[0].Seq {
		return false
	}
	if i := slices.IndexFunc(groups, func(g *media.Group) bool { return g.Seq == held[0].Seq }); i > 0 && !t.view.Events {
		t.restore(groups[:i])
	}
	return true
}

// restore puts the past back among the track's groups, after some earlier ones. It needs t.mu.
func (t *Track) restore(earlier []*media.Group) {
	t.view.Groups = slices.Concat(earlier, t.past.groups, t.view.Groups)
	t.past.clear()
}

// recalled is a contract.Sink that takes whole groups, as long as it has room.
type recalled struct {
	groups chan *media.Group
	from   media.Seq
}

func (r recalled) Earliest() media.Seq { return r.from }

func (r recalled) Deliver(g *media.Group) {
	select {
	case r.groups <- g:
	default:
	}
}

func (recalled) Info(media.Info)                   {}
func (recalled) Open(media.Seq, time.Time)         {}
func (recalled) Append(media.Frame)                {}
func (recalled) Cut()                              {}
func (recalled) Failover()                         {}
func (recalled) Lapsed(bool)                       {}
func (recalled) Signal(contract.Condition, string) {}
