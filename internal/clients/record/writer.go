package record

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/scte35"
)

const (
	// attemptLimit bounds one request to the store, and retryFor all those for one group.
	attemptLimit = 15 * time.Second
	retryFor     = 5 * time.Minute
	// fresh is how old a reading of what other recorders can change may be.
	fresh = time.Second
)

var errBetweenRuns = errors.New("the channel's other tracks had changed to another count")

// A writer numbers a channel's groups one after another, and saves them side by side.
type writer struct {
	*channel
	last  map[string]placed // by track
	top   media.Seq         // the highest number that it has given
	saved map[string]bool   // the keys of recent headers and cues
	cues  []arrival         // that wait for a group to date them
}

type placed struct {
	run    int
	seq    media.Seq
	sum    string
	format string
	origin time.Time // as stated
}

// recounted reports whether a track's next group shows a new count, however near that is to the old.
func (p placed) recounted(a *arrival) bool {
	return a.seq <= p.seq || a.seq > p.seq+1 && a.stated.Origin.Sub(p.origin).Abs() > a.stated.Period/2
}

func (c *channel) write(ctx context.Context) {
	w := &writer{channel: c, last: map[string]placed{}, saved: map[string]bool{}}
	for a := range c.queue {
		if a.head == nil {
			c.waiting.Release(int64(len(a.data)))
			w.cues = append(w.cues[max(0, len(w.cues)-queueLength):], a)
			continue
		}
		finish := func(reason string, err error) {
			if c.waiting.Release(a.size); err != nil {
				c.drop(reason, a.track, err)
			}
		}
		if last := w.last[a.track]; last.seq == a.seq && last.sum == a.sum { // a new subscription begins with it
			finish("", nil)
			continue
		}
		if err := c.retry(ctx, a.born, func(ctx context.Context) error { return w.prepare(ctx, &a) }); errors.Is(err, errBetweenRuns) {
			finish(misplaced, err)
			continue
		} else if err != nil {
			finish(unsaved, err)
			continue
		}
		c.saving.Go(func() {
			key := pageKey(c.name, a.number, escape(a.track), groupName(a.number, a.copyName()))
			err := c.retry(ctx, a.born, func(ctx context.Context) error { return c.Store.Put(ctx, key, a.data) })
			if finish(unsaved, err); err == nil {
				c.counts.saved(a.size)
			}
		})
	}
}

func (c *channel) retry(ctx context.Context, born time.Time, try func(context.Context) error) error {
	for pause := 250 * time.Millisecond; ; pause = min(2*pause, 8*time.Second) {
		attempt, cancel := context.WithTimeout(ctx, attemptLimit)
		err := try(attempt)
		cancel()
		if err == nil || errors.Is(err, errBetweenRuns) {
			return err
		}
		c.counts.errors.Inc()
		c.warn("cannot write to the store", "error", err)
		if c.clock.machine().Sub(born) > retryFor || !sleep(ctx, pause/2+rand.N(pause/2)) {
			return err
		}
	}
}

// prepare numbers a group, and saves all that must be there before it is listed: its run, its header and the cues so far.
func (w *writer) prepare(ctx context.Context, a *arrival) error {
	r, err := w.place(ctx, a)
	if err != nil {
		return err
	}
	if ahead := a.born.Sub(r.Origin.Add(a.start)); w.clock.set(ahead) {
		w.warn("this machine's clock differs from the recording's and the publisher's; using theirs", "ahead", ahead.Round(time.Second))
	}
	if err := w.saveOnce(ctx, pageKey(w.name, a.number, escape(a.track), a.header+headerSuffix), a.head.text); err != nil {
		return err
	}
	cues := a.stated.Cues // so a break that is on is in every page, and a recorder that starts within it knows of it
	for _, cue := range w.cues {
		cues = cues.With(cue.start, cue.data)
	}
	for at, section := range cues.All {
		if cue, err := scte35.Parse(section); err != nil || cue.Kind == scte35.Null {
			continue
		}
		if err := w.saveOnce(ctx, pageKey(w.name, a.number, catalog.CueTrack, cueName(r.Origin.Add(at), section)), section); err != nil {
			return err
		}
	}
	w.cues, w.top, w.last[a.track] = nil, max(w.top, a.number), placed{r.Index, a.seq, a.sum, a.head.format, a.stated.Origin}
	return nil
}

func (w *writer) saveOnce(ctx context.Context, key string, data []byte) error {
	const remembered = 1024
	if w.saved[key] {
		return nil
	}
	if len(w.saved) == remembered {
		clear(w.saved)
	}
	err := w.Store.Put(ctx, key, data)
	w.saved[key] = err == nil
	return err
}

// place sets a group's number, and returns its run, which it begins if none fits.
func (w *writer) place(ctx context.Context, a *arrival) (run, error) {
	for {
		known, err := w.runs.current(ctx, fresh)
		if err != nil {
			return run{}, err
		}
		last, seen := w.last[a.track]
		born := a.born.Add(-w.clock.ahead())
		next := run{Number: a.seq, Seq: a.seq, Start: a.start, Period: a.stated.Period, Origin: a.origin(born)}
		if w.top == 0 && len(known) > 0 && known[len(known)-1].Agreed && !a.agrees(next.Origin) {
			if next.Origin, err = w.likelier(ctx, known[len(known)-1], a, next.Origin); err != nil {
				return run{}, err
			}
		}
		follows, between := false, false // it has the latest run's count; it has a run's count, but is outside that run
		for i := len(known) - 1; i >= 0; i-- {
			r, latest := known[i], i == len(known)-1
			a.number = r.Number + a.seq - r.Seq
			switch sameRun := seen && last.run == r.Index; {
			case !a.fits(r, born), sameRun && last.recounted(a), seen && last.run > r.Index:
			case a.seq < r.Seq:
				between = true
			case !latest && a.number >= known[i+1].Number:
				between = between || born.Before(known[i+1].dateOf(known[i+1].Number).Add(r.Period/2))
			case latest && sameRun && last.format != a.head.format:
				follows, next.Number, next.Origin = true, a.number, r.Origin
			default:
				return r, nil
			}
			if follows {
				break
			}
		}
		if between && !follows {
			return run{}, errBetweenRuns
		}
		if len(known) > 0 && !follows {
			if next.Number, err = w.firstFree(ctx, known[len(known)-1], next.dateOf(next.Number)); err != nil {
				return run{}, err
			}
		}
		next.Agreed = a.agrees(next.Origin)
		if err := w.runs.propose(ctx, known, next); err != nil {
			return run{}, err
		}
	}
}

// fits takes the publisher's word for the group's date, or else the recorder's, which is born.
func (a *arrival) fits(r run, born time.Time) bool {
	dated := r.Origin.Sub(a.stated.Origin).Abs() <= maxSlip/2 || r.Origin.Add(a.start).Sub(born).Abs() <= maxSlip
	return dated && a.stated.Period == r.Period && r.holds(r.Number+a.seq-r.Seq, a.start)
}

// origin returns the date of the group's timestamp 0, as relays give it unless the publisher's clock is wrong.
func (a *arrival) origin(born time.Time) time.Time {
	measured := born.Add(-a.start)
	for _, origin := range []time.Time{time.Unix(0, 0), a.stated.Origin} {
		if min(origin.Sub(measured).Abs(), origin.Add(a.start).Sub(a.born).Abs()) <= maxSlip/2 {
			return origin.UTC()
		}
	}
	return measured.Truncate(time.Millisecond).UTC()
}

func (a *arrival) agrees(origin time.Time) bool {
	return origin.Sub(a.stated.Origin).Abs() <= maxSlip/2
}

// likelier chooses between the publisher's origin and the recorder's own, whose clock no group has checked, after a run whose
// publisher was right. A run begins after the last has ended, and one that is dated too late hides what is saved until then.
func (w *writer) likelier(ctx context.Context, before run, a *arrival, own time.Time) (time.Time, error) {
	free, err := w.firstFree(ctx, before, before.dateOf(before.Number))
	possible := func(origin time.Time) bool { return before.dateOf(free).Sub(origin.Add(a.start)) <= maxSlip }
	if stated := a.stated.Origin; possible(stated) && (stated.Before(own) || !possible(own)) {
		return stated.UTC(), err
	}
	return own, err
}

// firstFree returns the number with which a run that begins at some date follows another. The numbers between are its outage.
func (w *writer) firstFree(ctx context.Context, before run, date time.Time) (media.Seq, error) {
	free := max(before.numberAt(date.Add(before.Period/2)), before.Number+1, w.top+1)
	// Another recorder may have gone further, and so may this one before it restarted.
	items, err := w.Store.List(ctx, escape(w.name))
	pages := numbered(items)
	if err != nil || len(pages) == 0 {
		return free, err
	}
	page := media.Seq(pages[len(pages)-1]) * pageSize
	tracks, err := w.listTracks(ctx, page)
	for _, track := range tracks {
		groups, err := w.listGroups(ctx, page, track)
		if err != nil {
			return 0, err
		}
		if len(groups) > 0 {
			free = max(free, groups[len(groups)-1].number+1)
		}
	}
	return free, err
}
