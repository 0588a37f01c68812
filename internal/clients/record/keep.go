package record

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/hitless/hitless/internal/clients/record/store"
	"github.com/hitless/hitless/internal/format/media"
)

// grace is how long a group can still be fetched after it has left the playlists.
const grace = 30 * time.Second

// keep removes what is older than Keep, until ctx is done.
func (c *channel) keep(ctx context.Context) {
	const every, limit = 20 * time.Second, 5 * time.Minute
	for {
		attempt, cancel := context.WithTimeout(ctx, limit)
		if err := c.sweep(attempt); err != nil && ctx.Err() == nil {
			c.counts.errors.Inc()
			c.warn("cannot remove old groups", "error", err)
		}
		if cancel(); !sleep(ctx, every/2+rand.N(every/2)) {
			return
		}
	}
}

// reckon notes the latest time that the recording bears out: the end of its newest group, and since then only what this recorder
// has seen pass while it could watch the channel. So neither a clock that is ahead nor a refused token empties a recording.
func (c *channel) reckon(known runs, newest listed) {
	var date time.Time
	if k := c.borne.Load(); k != nil {
		date = c.borneOut(k)
	}
	// A count that one clock alone has dated is believed once it is as long as what is kept.
	_, end := known.shown(newest.group)
	first := known.lastCount()[0]
	if newest.number < first.Number || date.IsZero() || known.latest().Agreed || end.Sub(first.dateOf(first.Number)) >= c.Keep {
		date = slices.MaxFunc([]time.Time{date, end}, time.Time.Compare)
	}
	c.borne.Store(&correction{date, time.Now()})
}

func (c *channel) borneOut(k *correction) time.Time {
	if c.health.blind() != nil {
		return k.date
	}
	return k.date.Add(time.Since(k.at))
}

// horizon returns the date before which nothing is kept, by some time. It is zero until the recording has been looked at.
func (c *channel) horizon(now time.Time) time.Time {
	k := c.borne.Load()
	if k == nil {
		return time.Time{}
	}
	if latest := c.borneOut(k).Add(grace); now.After(latest) { // it stops there, since no playlist may go back
		now = latest
	}
	return now.Add(-c.Keep)
}

// sweep goes on past what it can't remove.
func (c *channel) sweep(ctx context.Context) error {
	pages, err := c.pages(ctx)
	if err != nil {
		return err
	}
	newest, err := c.newestOf(ctx, pages)
	if err != nil {
		return err
	}
	known, err := c.listedRuns.current(ctx, 0) // after that group, so that they have its run
	if err != nil || len(known) == 0 {
		return err
	}
	if newest.size > 0 && known.holds(newest.group) {
		c.reckon(known, newest)
	} else if k := c.borne.Load(); k != nil {
		c.borne.Store(&correction{c.borneOut(k), time.Now()})
	} else {
		return nil
	}
	cut := c.horizon(slices.MinFunc([]time.Time{c.clock.machine(), c.clock.now(), c.Store.Now()}, time.Time.Compare)).Add(-grace)
	oldest := known.numberAt(cut)
	gone := oldest - min(oldest, maxDrift)
	old := func(g *listed) bool {
		if g.number < known[0].Number { // its run is lost, or is yet to be restored
			return g.saved.Before(cut)
		}
		_, end := known.shown(g.group)
		return g.number < gone || g.number <= oldest && !end.After(cut)
	}
	var failures []error
	for _, page := range pages {
		switch number := media.Seq(page) * pageSize; {
		case number < known[0].Number && number+pageSize <= gone:
			failures = append(failures, c.sweepPage(ctx, number, old, true))
		case number+pageSize <= gone:
			failures = append(failures, c.removePage(ctx, number))
		case number <= oldest:
			failures = append(failures, c.sweepPage(ctx, number, old, false))
		}
	}
	c.runs.forget(ctx, gone)
	return cmp.Or(append(failures, c.Store.Remove(ctx, c.listedRuns.folder, c.listedRuns.forget(ctx, gone)))...)
}

// sweepPage removes a page's old groups. If it is past, and has no others, the rest of it goes too.
func (c *channel) sweepPage(ctx context.Context, number media.Seq, old func(*listed) bool, past bool) error {
	p, err := c.readPage(ctx, number)
	items := map[string][]store.Item{}
	for g := range p.all {
		if old(g) {
			items[g.track] = append(items[g.track], store.Item{Name: groupName(g.number, g.copy)})
		} else {
			past = false
		}
	}
	if err == nil && past {
		return c.removePage(ctx, number)
	}
	for track := range items {
		err = cmp.Or(err, c.Store.Remove(ctx, pageKey(c.name, number, escape(track)), items[track]))
	}
	return err
}

func (c *channel) removePage(ctx context.Context, number media.Seq) error {
	return c.Store.Remove(ctx, escape(c.name), []store.Item{{Name: strconv.Itoa(int(number / pageSize)), Folder: true}})
}
