package record

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hitless/hitless/internal/clients/record/store"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/scte35"
	"github.com/hitless/hitless/internal/session/hls"
)

const (
	// attemptLimit bounds one request to the store, but for a group's own. retryFor bounds all those for one group.
	attemptLimit = 15 * time.Second
	retryFor     = 5 * time.Minute
	// fresh is how old a reading of what other recorders can change may be.
	fresh = time.Second
	// A backlog is saved in order, so many groups at a time.
	writesOfAChannel, writesOfAll = 8, store.MostCalls / 4
	// mostCues may wait for their time.
	mostCues = 256
)

// A writer numbers a channel's groups one after another, and saves a few side by side.
type writer struct {
	*channel
	last     map[string]*placed // by track
	top      media.Seq          // the highest number that it has given
	punctual time.Time          // when a group last came at its date
	right    correction         // when the machine's clock last agreed with a publisher's
	saved    map[string]bool    // the keys of headers and cues,
	since    time.Time          // from then on
	cues     []*arrival         // that wait for a group to date them
}

func (c *channel) write(ctx context.Context) {
	w := &writer{channel: c, last: map[string]*placed{}}
	var saving sync.WaitGroup
	defer saving.Wait()
	for writes := semaphore.NewWeighted(writesOfAChannel); ; {
		a := c.backlog.take()
		if a == nil {
			return
		}
		finish := func(err error) {
			if c.backlog.finish(a); errors.Is(err, errMisplaced) {
				c.drop(misplaced, a.track, err)
			} else if err != nil {
				c.drop(unsaved, a.track, err)
			}
		}
		if a.head == nil {
			w.cues = append(w.cues[max(0, len(w.cues)+1-mostCues):], a)
			finish(nil)
			continue
		}
		if last := w.last[a.track]; last != nil && last.seq == a.seq && last.sum == a.sum { // a new subscription begins with it
			finish(nil)
			continue
		}
		err := c.retry(ctx, a, attemptLimit, func(ctx context.Context) error { return w.prepare(ctx, a) })
		if err == nil {
			err = writes.Acquire(ctx, 1)
		}
		if err != nil {
			finish(err)
			continue
		}
		saving.Go(func() { defer writes.Release(1); finish(c.save(ctx, new(*a))) })
	}
}

// save never writes over a group, since the store's date for it says which copy came first.
func (c *channel) save(ctx context.Context, a *arrival) error {
	folder, again := pageKey(c.name, a.number, escape(a.track)), false
	err := c.retry(ctx, a, retryFor, func(ctx context.Context) (err error) {
		if !again {
			ctx, cancel := context.WithTimeout(ctx, attemptLimit+2*a.duration)
			defer cancel()
			if taken, err := c.yield(ctx, a); taken || err != nil {
				return err
			}
			if a.late, err = c.isLate(ctx, a); err != nil {
				return err
			}
		}
		name := groupName(a.number, a.copyName())
		if err := c.writes.Acquire(ctx, 1); err != nil {
			return err
		}
		defer c.writes.Release(1)
		if again { // a server that has it may hang up on the body
			ctx, cancel := context.WithTimeout(ctx, attemptLimit)
			defer cancel()
			items, err := c.Store.List(ctx, folder)
			if err != nil || slices.ContainsFunc(items, func(i store.Item) bool { return i.Name == name }) {
				return err
			}
		}
		again = true
		if err := c.Store.Create(ctx, path.Join(folder, name), a.data); !errors.Is(err, fs.ErrExist) {
			return err
		}
		return nil
	})
	if err == nil {
		c.counts.saved(a.size)
		c.health.saved()
	}
	return err
}

// isLate reports whether a group came so long after a later one was saved that a playlist may have a gap for it.
func (c *channel) isLate(ctx context.Context, a *arrival) (late bool, _ error) {
	const wait = gapWait - fresh
	if a.age < wait {
		return false, nil
	}
	for _, at := range []media.Seq{a.number, a.number + pageSize} {
		p, err := c.readPage(ctx, at)
		if err != nil || slices.ContainsFunc(p[a.track], func(g listed) bool { return g.number == a.number && !g.late && !g.damaged }) {
			return false, err
		}
		for g := range p.all {
			late = late || g.number > a.number && c.storeDate(a).Sub(g.saved) >= wait
		}
	}
	return late, nil
}

// storeDate returns when a group came, by the store's clock.
func (c *channel) storeDate(a *arrival) time.Time { return c.Store.Now().Add(-time.Since(a.came)) }

func (c *channel) retry(ctx context.Context, a *arrival, limit time.Duration, try func(context.Context) error) error {
	for pause := 250 * time.Millisecond; ; pause = min(2*pause, groupWait) {
		attempt, cancel := context.WithTimeout(ctx, limit)
		err := try(attempt)
		cancel()
		if err == nil || errors.Is(err, errMisplaced) {
			return err
		}
		c.counts.errors.Inc()
		c.warn("cannot write to the store", "error", err)
		if time.Since(a.came) > retryFor || !sleep(ctx, pause/2+rand.N(pause/2)) {
			return err
		}
	}
}

// prepare numbers a group, and saves all that must be there before it is listed: its run, its header and its cues.
func (w *writer) prepare(ctx context.Context, a *arrival) error {
	known, err := w.place(ctx, a)
	if err != nil {
		return err
	}
	if time.Since(w.since) > time.Minute { // somebody may have removed them
		if err := w.runs.restore(ctx, known.latest()); err != nil {
			return err
		}
		w.saved, w.since = map[string]bool{}, time.Now()
	}
	known = known[:known.of(a.number)+1]
	r, last := known.latest(), w.last[a.track]
	w.checkClock(r, a)
	if err := w.saveOnce(ctx, pageKey(w.name, a.number, escape(a.track), a.header+headerSuffix), a.head.text); err != nil {
		return err
	}
	if last != nil && last.run.Index != r.Index && r.Cause == newCount { // those of the last count never came due
		w.cues = slices.DeleteFunc(w.cues, func(cue *arrival) bool { return cue.came.Before(last.came) })
	}
	if err := w.saveCues(ctx, known, a); err != nil {
		return err
	}
	if last != nil && a.number > last.number+1 && w.health.listedSince(a.track).Before(last.came) {
		w.counts.missed.Add(float64(a.number - last.number - 1))
	}
	if last != nil {
		a.previous.sum, a.previous.came = last.sum, last.came
	}
	if last == nil || a.number > last.number {
		last = &placed{*a, r, a.head.format}
		last.data, last.stated.Cues, w.last[a.track] = nil, "", last
	}
	if w.top = max(w.top, a.number); len(w.last) > 2*media.MaxTracks {
		maps.DeleteFunc(w.last, func(_ string, p *placed) bool { return p.number < w.top-min(w.top, trailing) })
	}
	return nil
}

// saveCues saves those whose time has come. Each is dated by the run that its splice is in, so one that is restated has one name.
// The group's own are restated so that a break that is on is in every page, and a recorder that starts within it knows of it.
func (w *writer) saveCues(ctx context.Context, known runs, a *arrival) error {
	cues, due := a.stated.Cues, a.start+a.delay+a.duration-hls.CueSlack
	for _, cue := range w.cues {
		cues = cues.With(cue.start, cue.data)
	}
	for at, section := range cues.All {
		if cue, err := scte35.Parse(section); err != nil || cue.Kind == scte35.Null || at >= due {
			continue
		}
		i := len(known) - 1
		for i > 0 && known[i].Cause != newCount && at < known[i].Start-hls.CueSlack {
			i--
		}
		if err := w.saveOnce(ctx, pageKey(w.name, a.number, catalog.CueTrack, cueName(known[i].Origin.Add(at), section)), section); err != nil {
			return err
		}
	}
	w.cues = slices.DeleteFunc(w.cues, func(cue *arrival) bool { return cue.start < due })
	return nil
}

func (w *writer) saveOnce(ctx context.Context, key string, data []byte) error {
	if w.saved[key] {
		return nil
	}
	err := w.Store.Put(ctx, key, data)
	w.saved[key] = err == nil
	return err
}
