package record

import (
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
	for sleep(ctx, every/2+rand.N(every/2)) { // the first groups check the clock first
		attempt, cancel := context.WithTimeout(ctx, limit)
		if err := c.sweep(attempt); err != nil && ctx.Err() == nil {
			c.counts.errors.Inc()
			c.warn("cannot remove old groups", "error", err)
		}
		cancel()
	}
}

func (c *channel) sweep(ctx context.Context) error {
	known, err := c.runs.current(ctx, fresh)
	if err != nil || len(known) == 0 {
		return err
	}
	oldest := known.numberAt(c.clock.machine().Add(-c.Keep - grace - max(c.clock.ahead(), 0)))
	items, err := c.Store.List(ctx, escape(c.name))
	if err != nil {
		return err
	}
	for _, page := range numbered(items) {
		if media.Seq(page) >= oldest/pageSize {
			break
		}
		if err := c.Store.Remove(ctx, escape(c.name), []store.Item{{Name: strconv.Itoa(page), Folder: true}}); err != nil {
			return err
		}
	}
	tracks, err := c.listTracks(ctx, oldest)
	if err != nil {
		return err
	}
	for _, track := range tracks {
		folder := pageKey(c.name, oldest, escape(track))
		if items, err = c.Store.List(ctx, folder); err != nil {
			return err
		}
		items = slices.DeleteFunc(items, func(item store.Item) bool { g, ok := parseGroup(item.Name); return !ok || g.number >= oldest })
		if err := c.Store.Remove(ctx, folder, items); err != nil {
			return err
		}
	}
	return c.runs.forget(ctx, oldest)
}
