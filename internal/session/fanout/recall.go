package fanout

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// A track that is being spliced only moves forward. So if it has lately been started for shorter
// budgets than a tap's, a second watch fetches its past, and ends where the track begins.

// recallWait bounds how long that may keep a tap from the groups that are here. Tuned HLS players wait for 1.5 s.
const recallWait = time.Second

// recall returns a channel that is closed when the past has come or been given up, or nil if there is none to fetch. It needs Hub.mu.
func (t *Track) recall(budget time.Duration) <-chan struct{} {
	since := time.Now().Add(-budget)
	if t.IsState || t.Look().Cues || !since.Before(t.reach) {
		return nil
	}
	sink, done := make(recalled, 256), make(chan struct{})
	demand, err := t.hub.cfg.Edge.Watch(t.Key.Channel, t.Key.Name, budget, sink)
	if t.reach = since; err != nil {
		return nil
	}
	go func() {
		defer close(done)
		defer demand.Close()
		giveUp := time.NewTimer(recallWait)
		defer giveUp.Stop()
		var groups []*media.Group
		for changed := t.Look().Changed; !t.prepend(groups); {
			select {
			case g := <-sink:
				groups = append(groups, g)
			case <-changed:
				changed = t.Look().Changed
			case <-giveUp.C:
				return
			}
		}
	}()
	return done
}

// prepend reports whether some groups have reached the track's first. If they lead up to it, those before become its past.
func (t *Track) prepend(groups []*media.Group) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	held := slices.Concat(t.past.groups, t.view.Groups)
	if len(held) == 0 || len(groups) == 0 || groups[len(groups)-1].Seq < held[0].Seq {
		return false
	}
	if i := slices.IndexFunc(groups, func(g *media.Group) bool { return g.Seq == held[0].Seq }); i > 0 && t.past.memory != nil {
		all := slices.Concat(groups[:i], t.past.groups)
		t.past.clear()
		for _, g := range all {
			t.past.add(g, time.Time{})
		}
	}
	return true
}

// recalled is a contract.Sink that takes whole groups, as long as it has room.
type recalled chan *media.Group

func (r recalled) Deliver(g *media.Group) {
	select {
	case r <- g:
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
