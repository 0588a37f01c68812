package fanout

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// This file starts a track for its first holder, and drops it after its last.

// linger keeps a track after its last viewer, for one who is changing back, or
// who has asked for its info and is about to subscribe.
const linger = 3 * time.Second

// ErrClosed is returned by a Hub that has been closed.
var ErrClosed = errors.New("this relay is shutting down")

// Hold is one user's claim on a track.
type Hold struct {
	*Track
	Budget time.Duration
}

// trackBudget returns what a track's budget must be for a holder's. A short one must not make the core give up on the track.
func trackBudget(budget time.Duration) time.Duration { return max(budget, media.DefaultBudget) }

// Acquire holds a track, and starts it if nobody else has. asker is nil for the relay itself.
func (h *Hub) Acquire(asker *Guesser, channel, name string, budget time.Duration) (Hold, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.acquireLocked(asker, channel, name, budget)
}

func (h *Hub) acquireLocked(asker *Guesser, channel, name string, budget time.Duration) (Hold, error) {
	budget = min(cmp.Or(budget, media.DefaultBudget), media.MaxBudget)
	key := Key{channel, name}
	t := h.tracks[key]
	switch {
	case h.closed:
		return Hold{}, ErrClosed
	case t == nil || t.outdated.Load():
		if err := h.makeRoom(asker, key); err != nil {
			return Hold{}, err
		}
		t = newTrack(h, key, trackBudget(budget))
		// A long budget's first request would bring all of its past before anything fresh, which only a tap has a use for.
		// Only that of pictures and sound is large, and only that can be fetched afterwards.
		if t.opening = asker != nil && !t.IsState && (strings.HasPrefix(name, "video") || strings.HasPrefix(name, "audio")); t.opening {
			t.budget, t.reach = media.DefaultBudget, time.Now().Add(-media.DefaultBudget)
		}
		demand, err := h.cfg.Edge.Watch(channel, name, t.budget, &converter{next: t})
		if err != nil {
			return Hold{}, err
		}
		t.demand = demand
		h.tracks[key], h.running[t] = t, true
		h.addUnproven(t, asker)
		go t.run()
	}
	return t.hold(budget), nil
}

// hold needs Hub.mu.
func (t *Track) hold(budget time.Duration) Hold {
	t.holds[budget]++
	t.news.demand.Store(true)
	t.poke()
	return Hold{t, budget}
}

// WithBudget makes a second claim with another budget, which has to be released too.
func (c Hold) WithBudget(budget time.Duration) Hold {
	c.hub.mu.Lock()
	defer c.hub.mu.Unlock()
	return c.hold(budget)
}

// Again makes a second claim, which has to be released too.
func (c Hold) Again() Hold {
	c.hub.mu.Lock()
	defer c.hub.mu.Unlock()
	c.holds[c.Budget]++
	return c
}

// ResumeAt is for a holder that needs every fresh group from seq on; see contract.Resumer.
func (c Hold) ResumeAt(seq media.Seq) {
	if v := c.Look(); v.Latest() != nil {
		return
	}
	c.hub.mu.Lock()
	defer c.hub.mu.Unlock()
	if r, ok := c.demand.(contract.Resumer); ok && (c.resumesAt == nil || seq < *c.resumesAt) {
		c.resumesAt = &seq
		r.ResumeAt(seq)
	}
}

// Release gives the claim up.
func (c Hold) Release() {
	h, t := c.hub, c.Track
	h.mu.Lock()
	defer h.mu.Unlock()
	if t.holds[c.Budget]--; t.holds[c.Budget] == 0 {
		delete(t.holds, c.Budget)
	}
	t.news.demand.Store(true)
	t.poke()
	if len(t.holds) > 0 {
		return
	}
	if t.Look().Info.Timescale == 0 {
		h.drop(t) // nothing has come, so there is nothing to keep
		return
	}
	if t.lingering != nil {
		t.lingering.Reset(linger)
		return
	}
	t.lingering = time.AfterFunc(linger, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if len(t.holds) == 0 {
			h.drop(t)
		}
	})
}

// drop ends a track. It runs under h.mu, so that the core never has two sinks for one.
func (h *Hub) drop(t *Track) {
	if h.tracks[t.Key] == t {
		delete(h.tracks, t.Key)
	}
	if h.running[t] {
		delete(h.running, t)
		h.removeUnproven(t)
		t.demand.Close()
		t.dropPast()
		close(t.dropped)
	}
}

// holders counts a track's holds, and finds their largest budget. It needs Hub.mu.
func (t *Track) holders() (count int, budget time.Duration) {
	for b, n := range t.holds {
		count, budget = count+n, max(budget, trackBudget(b))
	}
	return count, budget
}

// reportDemand tells the core who holds t.
func (h *Hub) reportDemand(t *Track) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.running[t] {
		return
	}
	holders, budget := t.holders()
	if t.opening = t.opening && t.Look().Info.Timescale == 0; t.opening {
		budget = min(budget, media.DefaultBudget)
	}
	t.mu.Lock()
	if holders > 0 && budget != t.budget {
		t.earlier, t.budget, t.budgetAt = t.judgedBudget(), budget, time.Now()
	}
	budget = t.budget
	t.mu.Unlock()
	least := t.leastBudget()
	t.demand.Set(holders, min(cmp.Or(least, budget), budget), budget)
	if d, ok := t.demand.(contract.ShortBudgets); ok {
		if short := t.budgetsBelow(least); !slices.Equal(short, t.short) {
			t.short = short
			d.SetShortBudgets(short)
		}
	}
}

// budgetsBelow returns the holders' budgets that are less than some time, in rising order. It needs Hub.mu.
func (t *Track) budgetsBelow(limit time.Duration) (short []time.Duration) {
	for b := range t.holds {
		if b < limit {
			short = append(short, b)
		}
	}
	slices.Sort(short)
	return short
}

// judgedBudget returns the least budget that the core may be going by, since it learns of a change a moment later. It needs t.mu.
func (t *Track) judgedBudget() time.Duration {
	const learntWithin = time.Second
	if time.Since(t.budgetAt) < learntWithin {
		return min(t.earlier, t.budget)
	}
	return t.budget
}

// leastBudget returns the shortest budget that the core should serve, or 0 if there are no holds. It needs Hub.mu.
// The holders share a source, so one with less than the default must not change it for any who can wait longer.
func (t *Track) leastBudget() time.Duration {
	shortest, longest := media.MaxBudget, time.Duration(0)
	for b := range t.holds {
		shortest, longest = min(shortest, b), max(longest, b)
	}
	return min(trackBudget(shortest), longest)
}
