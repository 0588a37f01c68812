package record

import (
	"bytes"
	"cmp"
	"context"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/hls"
)

// A slot is what a playlist has for one number.
type slot struct {
	*listed // nil for a gap
	fit     fit
}

// fit is how well a group does for a playlist. The later is the better.
type fit uint8

const (
	unfit        fit = iota
	timesPicture     // only its times do, for silence
	timesSound
	standsIn
	own
)

// fitOf compares a group with what a playlist is for. A track is its language, whatever name that has at the time.
func (v *view) fitOf(g *listed, r *rendition, track string) fit {
	want := v.span.Like
	switch {
	case r == nil:
		return unfit
	case want.Silence && r.isSound() && r.family != want.Family && strings.Count(r.family+want.Family, "AAC") < 2:
		return timesSound // a browser's player stops at another codec, though not at another kind of AAC
	case g.track == track && (want.Label == catalog.Label{} || r.label.Fits(want.Label)):
		return own
	case r.family == want.Family && (r.isSound() && want.Label.Language != "" && r.label == want.Label || !r.isSound() && v.span.Browser):
		return standsIn
	case !want.Silence:
		return unfit
	case r.isSound():
		return timesSound
	}
	return timesPicture
}

// slots has one for each number from the view's lowest.
func (v *view) slots(ctx context.Context, track string) ([]slot, error) {
	slots := make([]slot, v.to-v.lowest+1)
	fill := func(p page, from string) (owned int, _ error) {
		for g := range v.groups(p, from) {
			if s := &slots[g.number-v.lowest]; s.fit < standsIn {
				r, err := v.describe(ctx, g)
				if err != nil {
					return 0, err
				}
				if fit := v.fitOf(g, r, track); fit > s.fit {
					*s = slot{g, fit}
				}
				owned += int(s.fit / own)
			}
		}
		return owned, nil
	}
	for _, p := range v.pages {
		owned, err := fill(p, track)
		for _, other := range slices.Sorted(maps.Keys(p)) {
			if err == nil && owned < pageSize && other != track && v.span.Like.Family != "" {
				_, err = fill(p, other)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return slots, nil
}

// entries returns a playlist's groups and gaps within the span, as far as they are settled, and reports whether that is to its end.
// No entry depends on where the span begins.
func (v *view) entries(slots []slot) (entries []hls.Entry, ended bool) {
	aged := len(slots) - 1
	for aged >= 0 && (slots[aged].fit != own || !v.aged(slots[aged].listed)) {
		aged--
	}
	// What stands in waits less for a browser, since Shaka stops for good if one playlist falls far behind another.
	overtaken := len(slots) - 1
	for overtaken >= 0 && (!v.span.Browser || slots[overtaken].listed == nil || v.storeNow.Sub(slots[overtaken].saved) < groupWait+v.delay) {
		overtaken--
	}
	entries = make([]hls.Entry, 0, v.to-v.from+1)
	var reached time.Time
	last, next := -pageSize-1, 0 // the groups around a gap
	for i, s := range slots {
		number := v.lowest + media.Seq(i)
		r := v.known[v.known.of(number)]
		e := hls.Entry{Number: number, Run: v.part(number), Date: reached, Times: hls.Times{Duration: r.Period}}
		if s.listed != nil {
			e.Date, e.Times, last = r.Origin.Add(s.start+s.delay), hls.Times{Start: s.start, Duration: s.duration, Delay: s.delay}, i
			if e.Silent = s.fit < standsIn; !e.Silent {
				e.Track, e.Header, e.Copy, e.Home = s.track, s.header, s.copy, number/pageSize*pageSize
			}
		} else {
			if i-last > pageSize {
				e.Date = r.dateOf(number)
			}
			for next < len(slots) && (next <= i || slots[next].listed == nil) {
				next++
			}
			if next < len(slots) && next-i <= maxDrift+1 {
				date, _ := v.known.shown(slots[next].group)
				if left := date.Sub(e.Date); left < r.Period || next == i+1 {
					// A longer gap would change the playlist's target duration.
					e.Duration = min(max(left, time.Millisecond), r.Period.Round(time.Second)+499*time.Millisecond)
				}
			}
		}
		switch reached = e.Date.Add(e.Duration); {
		case number < v.from:
		case !v.span.End.IsZero() && !e.Date.Before(v.span.End):
			return entries, true
		case !v.sure(number, reached) && (s.fit != own || i > aged) && (s.fit == unfit || i >= overtaken):
			return entries, false
		case len(entries) > 0 || reached.After(v.start):
			entries = append(entries, e)
		}
	}
	return entries, !v.span.End.IsZero() && v.sure(v.to, v.span.End)
}

// trim returns the fewest last entries that fill any window.
func trim(entries []hls.Entry, window time.Duration) []hls.Entry {
	first := len(entries)
	for left := window; first > 0 && (left > 0 || window == 0); left -= entries[first].Duration {
		first--
	}
	return entries[first:]
}

// List implements hls.Recording.
func (r *Recorder) List(ctx context.Context, channel, track string, span hls.Span) (l hls.Listing, err error) {
	v, err := r.view(ctx, channel, span)
	if err != nil {
		return l, err
	}
	slots, err := v.slots(ctx, track)
	if err != nil {
		return l, err
	}
	if l.Entries, l.Ended = v.entries(slots); len(l.Entries) == 0 {
		return l, fs.ErrNotExist
	}
	// The target duration has room for every period that its player has been shown, so that it doesn't fall again.
	l.Target = span.Target
	for _, r := range v.known[v.known.of(span.First) : v.known.of(max(span.First, l.Entries[len(l.Entries)-1].Number))+1] {
		if span.Target > 0 {
			l.Target = max(l.Target, r.Period.Round(time.Second))
		}
	}
	if span.Window > 0 {
		l.Entries = trim(l.Entries, max(span.Window, 3*l.Target))
	}
	first := v.known.dateOf(max(span.First, v.known[0].Number))
	l.Slides = span.Window > 0 || !v.start.Equal(span.Start) && v.start.After(first)
	l.MaySlide = r.Keep > 0 && r.channels[channel] != nil && (span.End.IsZero() || span.End.Sub(span.Start)+outageWait > r.Keep)
	l.Headers = map[string]catalog.Rendition{}
	for id, h := range v.headers {
		if h != nil {
			l.Headers[id] = h.Rendition
		}
	}
	// A cue may be in the page before its own, where the first release saved it when it was announced.
	pages, err := readPages(ctx, v, "cues.", v.readCues)
	if err != nil {
		return l, err
	}
	for _, cues := range pages {
		for _, c := range slices.SortedFunc(maps.Values(cues), func(a, b *cue) int {
			return cmp.Or(cmp.Compare(a.date, b.date), bytes.Compare(a.section, b.section))
		}) {
			if c.section != nil {
				l.Cues.Add(c.date, c.Cue, c.section, math.MaxInt)
			}
		}
	}
	return l, nil
}

// Header implements hls.Recording. If the page that a number is in has lost it, one of the next may have it.
func (r *Recorder) Header(ctx context.Context, channel, track string, number media.Seq, id string) (catalog.Rendition, error) {
	c, err := r.channel(ctx, channel)
	if err != nil {
		return catalog.Rendition{}, err
	}
	for _, at := range []media.Seq{number, number + pageSize, number - pageSize} {
		if !isSum(id) || len(escape(track)) > longestName {
			break
		}
		if h, err := c.header(ctx, &listed{group: group{number: at, header: id}, track: track}); err != nil {
			return catalog.Rendition{}, err
		} else if h != nil {
			return h.Rendition, nil
		}
	}
	return catalog.Rendition{}, fs.ErrNotExist
}

// Group implements hls.Recording.
func (r *Recorder) Group(ctx context.Context, channel, track string, number media.Seq, copyName string) (hls.Stored, error) {
	name := groupName(number, copyName)
	g, ok := parseGroup(name)
	if !ok || len(escape(track)) > longestName {
		return hls.Stored{}, fs.ErrNotExist
	}
	c, err := r.channel(ctx, channel)
	if err == nil {
		err = r.groupReads.Acquire(ctx, 1)
	}
	if err != nil {
		return hls.Stored{}, err
	}
	defer r.groupReads.Release(1)
	data, err := c.checked(ctx, pageKey(channel, number, escape(track), name), g.sum)
	return hls.Stored{Times: hls.Times{Start: g.start, Duration: g.duration, Delay: g.delay}, Header: g.header, Data: data}, err
}
