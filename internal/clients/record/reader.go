package record

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/scte35"
	"github.com/hitless/hitless/internal/session/hls"
)

const (
	// groupWait is how long after its end a group is listed. By then its cues are saved, and any run that another track begins with it.
	groupWait = 2 * time.Second
	// gapWait is how long after its end a missing group is listed as a gap. Until then the playlist stops before it.
	gapWait = 10 * time.Second

	mostSegments = 50_000
	mostCues     = 2048
)

// A view is the numbers that a span may have, with maxDrift to spare.
type view struct {
	*channel
	known    runs
	from, to media.Seq
	start    time.Time
	span     hls.Span
}

func (r *Recorder) view(ctx context.Context, name string, span hls.Span) (v view, err error) {
	if v.channel = r.channels[name]; v.channel == nil {
		return v, fs.ErrNotExist
	}
	if v.known, err = v.runs.current(ctx, fresh); err != nil {
		return v, err
	} else if len(v.known) == 0 {
		return v, fs.ErrNotExist
	}
	now := v.clock.now()
	v.span, v.start = span, span.Start
	if span.Window > 0 {
		v.start = now.Add(-span.Window - gapWait - v.known[len(v.known)-1].Period) // trim cuts it to its length
	}
	if oldest := now.Add(-r.Keep); r.Keep > 0 && v.start.Before(oldest) {
		v.start = oldest
	}
	if !span.End.IsZero() && span.End.Before(now) {
		now = span.End
	}
	v.from, v.to = v.known.numberAt(v.start), v.known.numberAt(now)+maxDrift
	v.from = max(v.from-min(v.from, maxDrift), v.known[0].Number, span.First)
	switch {
	case v.from > v.to || !v.start.Before(now):
		return v, fs.ErrNotExist
	case v.to-v.from > mostSegments:
		return v, fmt.Errorf("%w: a playlist has at most %d groups", hls.ErrLongSpan, mostSegments)
	}
	return v, nil
}

// groups returns the best copy of each that a track has.
func (v view) groups(track string) (groups []*listed, err error) {
	pages, err := readPages(v.channel, v.known, v.from, v.to, escape(track), func(ctx context.Context, n media.Seq) ([]listed, error) { return v.listGroups(ctx, n, track) })
	for _, page := range pages {
		for i := range page {
			g := &page[i]
			if g.number >= v.from && g.number <= v.to && v.known[v.known.of(g.number)].holds(g.number, g.start) && (len(groups) == 0 || groups[len(groups)-1].number != g.number) {
				groups = append(groups, g)
			}
		}
	}
	return groups, err
}

func (v view) entry(g *listed) hls.Entry {
	r := v.known[v.known.of(g.number)]
	return hls.Entry{Number: g.number, Run: r.Index, Date: r.Origin.Add(g.start + g.delay), Duration: g.duration, Header: g.header, Copy: g.copy}
}

// entries returns a track's groups and gaps within the span, as far as they are settled, and reports whether that is to its end.
func (v view) entries(groups []*listed) (entries []hls.Entry, ended bool) {
	now, reached := v.clock.now(), v.known.dateOf(v.from)
	for number := v.from; number <= v.to; number++ {
		r, wait := v.known[v.known.of(number)], gapWait
		e := hls.Entry{Number: number, Run: r.Index, Date: reached, Duration: r.Period}
		if len(groups) > 0 {
			next := v.entry(groups[0])
			if left := next.Date.Sub(reached); next.Number == number {
				e, groups, wait = next, groups[1:], groupWait
			} else if left < r.Period || next.Number == number+1 {
				// A longer gap would change the playlist's target duration.
				e.Duration = min(max(left, time.Millisecond), r.Period.Round(time.Second)+499*time.Millisecond)
			}
		}
		if !v.span.End.IsZero() && !e.Date.Before(v.span.End) {
			return entries, true
		}
		if reached = e.Date.Add(e.Duration); reached.Add(wait).After(now) {
			return entries, false
		}
		if reached.After(v.start) {
			entries = append(entries, e)
		}
	}
	return entries, !v.span.End.IsZero() && v.span.End.Add(gapWait).Before(now)
}

// trim returns the fewest last entries that fill any window.
func trim(entries []hls.Entry, window time.Duration) []hls.Entry {
	last := entries[len(entries)-1]
	for window > 0 && len(entries) > 1 && last.Date.Add(last.Duration).Sub(entries[1].Date) >= window {
		entries = entries[1:]
	}
	return entries
}

// Offer implements hls.Recording.
func (r *Recorder) Offer(ctx context.Context, channel string, span hls.Span) (offer hls.Offer, err error) {
	v, err := r.view(ctx, channel, span)
	if err != nil {
		return offer, err
	}
	pages, err := readPages(v.channel, v.known, v.from, v.to, "", v.listTracks)
	if err != nil {
		return offer, err
	}
	// A page or two of each track are enough to describe it.
	found, firsts := map[string]hls.Offered{}, []media.Seq(nil)
	programme := map[string]bool{}
	for i, tracks := range pages {
		part := v
		part.from = max(v.from, (v.from/pageSize+media.Seq(i))*pageSize)
		part.to = min(v.to, part.from|(pageSize-1))
		for _, name := range tracks {
			if programme[name] {
				continue
			}
			groups, err := part.groups(name)
			if err != nil {
				return offer, err
			}
			groups = slices.DeleteFunc(groups, func(g *listed) bool {
				e := v.entry(g)
				end := e.Date.Add(e.Duration)
				return !end.After(v.start) || v.clock.now().Sub(end) < groupWait || !span.End.IsZero() && !e.Date.Before(span.End)
			})
			if len(groups) == 0 {
				continue
			}
			if _, ok := found[name]; !ok {
				firsts = append(firsts, groups[0].number)
			}
			if programme[name] = slices.ContainsFunc(groups, func(g *listed) bool { return !g.slate }); programme[name] {
				groups = slices.DeleteFunc(groups, func(g *listed) bool { return g.slate })
			}
			if found[name], err = v.describe(name, groups); errors.Is(err, fs.ErrNotExist) {
				delete(found, name)
				delete(programme, name)
			} else if err != nil {
				return offer, err
			}
		}
	}
	if len(found) == 0 {
		return offer, fs.ErrNotExist
	}
	for _, name := range slices.Sorted(maps.Keys(found)) {
		offer.Tracks = append(offer.Tracks, found[name])
	}
	// Players stall on a leading gap, and the tracks of a recording may begin a group apart.
	earliest := slices.Min(firsts)
	offer.First = slices.Max(slices.DeleteFunc(firsts, func(n media.Seq) bool { return n > earliest+1 }))
	return offer, nil
}

func (v view) describe(track string, groups []*listed) (t hls.Offered, err error) {
	var bits, seconds float64
	for _, g := range groups {
		bits, seconds = bits+float64(8*g.size), seconds+g.duration.Seconds()
		t.Peak = max(t.Peak, int64(float64(8*g.size)/max(g.duration, v.known[v.known.of(g.number)].Period).Seconds()))
	}
	last := groups[len(groups)-1]
	t.Track, t.Average = track, int64(bits/seconds)
	t.Peak = max(t.Peak, t.Average)
	t.Rendition, err = v.Header(v.name, track, last.number, last.header)
	return t, err
}

// List implements hls.Recording.
func (r *Recorder) List(ctx context.Context, channel, track string, span hls.Span) (l hls.Listing, err error) {
	v, err := r.view(ctx, channel, span)
	if err != nil {
		return l, err
	}
	if len(escape(track)) > longestName {
		return l, fs.ErrNotExist
	}
	groups, err := v.groups(track)
	if err != nil {
		return l, err
	}
	if l.Entries, l.Ended = v.entries(groups); len(l.Entries) == 0 {
		return l, fs.ErrNotExist
	}
	l.Entries = trim(l.Entries, span.Window)
	l.Slides = span.Window > 0 || !v.start.Equal(span.Start) && v.start.After(v.known.dateOf(max(span.First, v.known[0].Number)))
	// A cue is saved when it is announced, which may be in the page before.
	pages, err := readPages(v.channel, v.known, v.from-min(v.from, pageSize), v.to, "cues.", v.listCues)
	for _, c := range slices.Concat(pages...) {
		if parsed, err := scte35.Parse(c.section); err == nil {
			l.Cues.Add(time.Duration(c.date.UnixNano()), parsed, c.section, mostCues)
		}
	}
	return l, err
}

// Header implements hls.Recording.
func (r *Recorder) Header(channel, track string, number media.Seq, id string) (catalog.Rendition, error) {
	c := r.channels[channel]
	if c == nil || !isSum(id) || len(escape(track)) > longestName {
		return catalog.Rendition{}, fs.ErrNotExist
	}
	key := pageKey(channel, number, escape(track), id+headerSuffix)
	return cached(&r.cache, key, time.Hour, func(ctx context.Context) (rendition catalog.Rendition, err error) {
		text, err := c.checked(ctx, key, id)
		if err == nil {
			err = json.Unmarshal(text, &rendition)
		}
		return rendition, err
	})
}

// Group implements hls.Recording.
func (r *Recorder) Group(ctx context.Context, channel, track string, number media.Seq, copyName string) (hls.Stored, error) {
	c, name := r.channels[channel], groupName(number, copyName)
	g, ok := parseGroup(name)
	if c == nil || !ok || len(escape(track)) > longestName {
		return hls.Stored{}, fs.ErrNotExist
	}
	data, err := c.checked(ctx, pageKey(channel, number, escape(track), name), g.sum)
	return hls.Stored{Times: hls.Times{Start: g.start, Duration: g.duration, Delay: g.delay}, Header: g.header, Data: data}, err
}
