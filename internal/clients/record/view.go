package record

import (
	"context"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/hls"
)

// A playlist stops before the first number that may still change.
const (
	// groupWait is how long after it was saved a group is listed. By then so is any better copy, and any run that another track begins with it.
	groupWait = 2 * time.Second
	// gapWait is how long a missing group may come after a later one.
	gapWait = 10 * time.Second
	// outageWait is how long after its end it may come if nothing else has. No relay would send it later.
	outageWait = media.MaxBudget + 2*time.Second

	mostSegments = 50_000
)

// A view is the numbers that a span may have, with maxDrift to spare, and what the store has of them.
type view struct {
	*channel
	span     hls.Span
	known    runs
	from, to media.Seq
	lowest   media.Seq // a page before from, for the cues and the group that come before the span
	start    time.Time // of the span, or of what is kept of it
	pages    []page
	headers  map[string]*rendition

	storeNow time.Time
	mu       sync.Mutex    // while the store is read
	delay    time.Duration // of this recorder's backlog, as it was before the oldest reading
	asOf     time.Time     // up to when this recorder has saved all that came
	passed   media.Seq     // the numbers below it have had their gapWait,
	lag      time.Duration // and the last of them was saved so long after its date
}

// channel returns one that this recorder names, or else any that the store may have.
func (r *Recorder) channel(ctx context.Context, name string) (*channel, error) {
	if c := r.channels[name]; c != nil {
		return c, nil
	} else if CheckChannel(name) != nil {
		return nil, fs.ErrNotExist
	}
	return cached(ctx, r, "."+name, 10*time.Minute, func(ctx context.Context, _ *channel) (*channel, int, error) {
		c := r.newChannel(name, r.unnamed)
		known, err := c.listedRuns.current(ctx, fresh)
		if err == nil && len(known) == 0 {
			return nil, 0, fs.ErrNotExist
		}
		return c, 2048 + 256*len(known), err
	})
}

func (r *Recorder) view(ctx context.Context, name string, span hls.Span) (_ *view, err error) {
	v := &view{span: span, start: span.Start, headers: map[string]*rendition{}}
	if v.channel, err = r.channel(ctx, name); err != nil {
		return nil, err
	}
	now := v.clock.now()
	v.storeNow, v.delay = r.Store.Now(), v.backlog.delay()
	v.asOf = now.Add(-v.delay)
	known, err := look(ctx, v, v.listedRuns.folder, fresh, func(ctx context.Context, _ runs) (runs, int, error) {
		known, err := v.listedRuns.current(ctx, 0)
		return known, 0, err
	})
	if v.known = known; err != nil {
		return nil, err
	} else if len(v.known) == 0 {
		return nil, fs.ErrNotExist
	}
	if span.Window > 0 { // trim cuts it to its length
		v.start = v.asOf.Add(-span.Window - 2*outageWait - 2*maxDrift*v.known.latest().Period)
	}
	oldest, err := v.horizon(ctx, now)
	if v.start = later(v.start, oldest); err != nil {
		return nil, err
	}
	end := now.Add(maxSlip)
	if v.to = v.known.latest().numberAt(end); !span.End.IsZero() && span.End.Before(end) {
		end, v.to = span.End, v.known.numberAt(span.End)
	}
	v.from, v.to = v.known.numberAt(v.start), v.to+maxDrift
	v.from = max(v.from-min(v.from, maxDrift), v.known[0].Number, span.First)
	v.lowest = max(v.from-min(v.from, pageSize), v.known[0].Number)
	switch {
	case v.from > v.to || !v.start.Before(end):
		return nil, fs.ErrNotExist
	case v.to-v.from > mostSegments:
		return nil, fmt.Errorf("%w: a playlist has at most %d groups", hls.ErrLongSpan, mostSegments)
	}
	v.pages, err = readPages(ctx, v, "", func(ctx context.Context, number media.Seq, before page) (p page, size int, err error) {
		if p, err = v.readPage(ctx, number); err != nil {
			p = before
		} else {
			p.keepChoices(before)
		}
		for _, groups := range p {
			size += 256 * cap(groups)
		}
		return p, size, err
	})
	if err != nil {
		return nil, err
	}
	for _, p := range slices.Backward(v.pages) {
		for g := range p.all {
			passes := g.number // not its own, since the store may have gone away between two tracks' writes
			if g.damaged {
				passes++
			}
			if passes > v.passed && v.storeNow.Sub(g.saved) >= gapWait+v.delay && v.known.holds(g.group) {
				_, end := v.known.shown(g.group)
				v.passed, v.lag = passes, min(max(now.Sub(end)-v.storeNow.Sub(g.saved), 0), media.MaxBudget)
			}
		}
		if v.passed > 0 {
			break
		}
	}
	return v, nil
}

// look is cached, for a view. A backlog may have drained since the reading, which then still lacks those groups.
func look[T any](ctx context.Context, v *view, key string, lifetime time.Duration, read func(context.Context, T) (T, int, error)) (T, error) {
	type sight struct {
		value   T
		waiting time.Time
	}
	seen, err := cached(ctx, v.Recorder, key, lifetime, func(ctx context.Context, before sight) (s sight, size int, err error) {
		if lifetime == fresh {
			s.waiting = v.backlog.oldest()
		}
		s.value, size, err = read(ctx, before.value)
		return s, size, err
	})
	v.mu.Lock()
	defer v.mu.Unlock()
	if more := waited(seen.waiting) - v.delay; more > 0 {
		v.delay, v.asOf = v.delay+more, v.asOf.Add(-more)
	}
	return seen.value, err
}

// part counts the discontinuities before a number. For a browser a step in the dates is one, since Shaka lays groups out by
// their dates: it would stop at a step ahead, and skip as much as a step back.
func (v *view) part(number media.Seq) int {
	r := v.known[v.known.of(number)]
	if v.span.Browser {
		return r.part() + r.Steps
	}
	return r.part()
}

// sure reports whether a number that ends at some date has all the groups that it ever will.
func (v *view) sure(number media.Seq, end time.Time) bool {
	return number < v.passed || !end.Add(v.lag+outageWait).After(v.asOf)
}

// aged reports whether a group has had its groupWait. The store's clock may have gone back since.
func (v *view) aged(g *listed) bool { return v.storeNow.Sub(g.saved).Abs() >= groupWait }

// groups yields the best copy of each that a track has in a page of the view.
func (v *view) groups(p page, track string) iter.Seq[*listed] {
	return func(yield func(*listed) bool) {
		var best *listed
		for i := range p[track] {
			switch g := &p[track][i]; {
			case g.damaged || g.number < v.lowest || g.number > v.to || !v.known.holds(g.group):
			case g.late && (v.span.Offered && g.saved.UnixMilli() > v.span.Late || !v.aged(g)):
			case best == nil || best.number != g.number:
				if best != nil && !yield(best) {
					return
				}
				best = g
			case v.known[v.known.of(g.number)].Stated == nil && byProgramme(*g, *best) < 0:
				best = g // the first release's runs keep what it listed, however late that was saved
			}
		}
		if best != nil {
			yield(best)
		}
	}
}

// describe returns a group's header, or nil if no page of the view has it whole.
func (v *view) describe(ctx context.Context, g *listed) (*rendition, error) {
	r, known := v.headers[g.header]
	if known {
		return r, nil
	}
	r, err := v.header(ctx, g)
	for _, p := range v.pages {
		if i := slices.IndexFunc(p[g.track], func(o listed) bool { return r == nil && o.header == g.header }); r != nil || err != nil {
			break
		} else if i >= 0 {
			r, err = v.header(ctx, &p[g.track][i])
		}
	}
	v.headers[g.header] = r
	return r, err
}
