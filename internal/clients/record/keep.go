package record

import (
	"cmp"
	"context"
	"math/rand/v2"
	"path"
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

// reckon returns the latest time that the recording bears out: the end of its newest group, and since then only what a recorder
// has seen pass while it could watch the channel. So neither a clock that is ahead nor a refused token empties a recording.
// It is zero if nothing bears one out. It is saved before it is used, so that no restart and no partner goes by an earlier one.
func (c *channel) reckon(ctx context.Context, known runs, newest listed) (time.Time, error) {
	date, err := c.getDate(ctx, c.reckoningKey())
	if err != nil {
		return date, err
	}
	now := time.Now()
	if k := c.borne.Load(); k != nil && c.health.blind() == nil {
		date = later(date, k.date.Add(now.Sub(k.at)))
	} else if k != nil {
		date = later(date, k.date)
	}
	// A count that one clock alone has dated is believed once it is as long as what is kept.
	_, end := known.shown(newest.group)
	first := known.lastCount()[0]
	if newest.size > 0 && known.holds(newest.group) &&
		(newest.number < first.Number || date.IsZero() || known.latest().Agreed || end.Sub(first.dateOf(first.Number)) >= c.Keep) {
		date = later(date, end)
	}
	if !date.IsZero() {
		_ = c.putDate(ctx, c.reckoningKey(), date) // a store that is full must still be swept
		c.borne.Store(&correction{date, now})
	}
	return date, nil
}

func (c *channel) reckoningKey() string { return path.Join(escape(c.name), reckoningName) }

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// horizon returns the date before which nothing is kept, by some time. It is long past for a recording that has never been swept.
func (c *channel) horizon(ctx context.Context, now time.Time) (_ time.Time, err error) {
	var borne time.Time
	if k := c.borne.Load(); k != nil {
		borne = k.date
	} else if c.Keep == 0 || c.channels[c.name] == nil {
		return borne, nil
	}
	if now.Sub(borne) > grace {
		var saved time.Time
		saved, err = cached(ctx, c.Recorder, c.reckoningKey(), fresh, func(ctx context.Context, _ time.Time) (time.Time, int, error) {
			date, err := c.getDate(ctx, c.reckoningKey())
			return date, 0, err
		})
		now = earliest(now, later(borne, saved).Add(grace))
	}
	return now.Add(-c.Keep), err
}

func earliest(of ...time.Time) time.Time { return slices.MinFunc(of, time.Time.Compare) }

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
	borne, err := c.reckon(ctx, known, newest)
	if borne.IsZero() {
		return err
	}
	cut := earliest(c.clock.machine(), c.clock.now(), c.Store.Now(), borne.Add(grace)).Add(-c.Keep - grace)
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
