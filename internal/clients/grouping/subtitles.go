package grouping

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// Subtitles travel within each picture's groups, as captions do, since any may stand in for another.
// A group has each change in its time, and begins with
// what is showing. So they fail over with it, and any relay can write a segment's subtitles from that segment alone.

const (
	// longestShown ends a subtitle that the feed never clears.
	longestShown = 15 * time.Second
	// maxChanges bounds those that wait for their pictures.
	maxChanges = 256
)

type subtitles struct {
	times   *timeline
	names   []string
	waiting []heardSubtitle
	showing []fmp4.Subtitle // with the channel's
	delay   time.Duration   // from when the open group's keyframe is decoded to when it is shown
}

// heardSubtitle is a change with the input's time.
type heardSubtitle struct {
	fmp4.Subtitle
	shift, reached time.Duration // of the feed's steps, when it came
}

// unstepped returns its time with the feed's steps taken out. A later step doesn't move it. But
// pictures are read ahead, so one that came just before a step was found may have the new times.
func (h heardSubtitle) unstepped(p *steps) time.Duration {
	const readAhead = 200 * time.Millisecond
	before, after := h.At+h.shift, h.At+p.shift()
	if p.left-h.reached <= readAhead && (after-h.reached).Abs() < (before-h.reached).Abs() {
		return after
	}
	return before
}

// ListSubtitles names the input's streams of subtitles, each by its language and any role.
func (s *Source) ListSubtitles(names []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stale = s.stale || !slices.Equal(names, s.subtitles.names)
	for _, q := range s.subtitleQueues() {
		q.names = names
	}
}

// listed may be called on nil.
func (q *subtitles) listed() []string {
	if q == nil {
		return nil
	}
	return q.names
}

// Subtitle takes a change in one of those, with the input's time.
func (s *Source) Subtitle(change fmp4.Subtitle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := &s.times.steps
	h := heardSubtitle{Subtitle: change, shift: p.shift()}
	if p.lead != nil {
		h.reached = p.reached()
	}
	for _, q := range s.subtitleQueues() {
		// A page comes a few rows at a time.
		q.waiting = slices.DeleteFunc(q.waiting, func(o heardSubtitle) bool { return o.Name == h.Name && o.unstepped(p) >= h.unstepped(p) })
		q.waiting = append(q.waiting[max(0, len(q.waiting)-maxChanges):], h)
	}
}

// subtitleQueues returns each picture's. The first is there before its picture.
func (s *Source) subtitleQueues() []*subtitles {
	all := []*subtitles{&s.subtitles}
	for _, t := range s.tracks {
		if q := t.out.subtitles; q != nil && q != all[0] {
			all = append(all, q)
		}
	}
	return all
}

// nextSubtitleQueue returns that of a picture that is being added.
func (s *Source) nextSubtitleQueue() *subtitles {
	q := &s.subtitles
	if slices.ContainsFunc(s.tracks, func(t *sourceTrack) bool { return t.out.subtitles == q }) {
		return &subtitles{times: q.times, names: q.names, waiting: slices.Clone(q.waiting), showing: slices.Clone(q.showing)}
	}
	return q
}

// add returns a picture's frame with the changes that are due by its end.
func (q *subtitles) add(frame []byte, picture fmp4.Sample, first bool) []byte {
	dts := picture.Track.Time(picture.DTS)
	if first {
		q.delay = picture.PTS() - dts
		q.showing = slices.DeleteFunc(q.showing, func(s fmp4.Subtitle) bool { return s.Text == "" || dts-s.At > longestShown })
		for _, s := range q.showing {
			frame = fmp4.WithSubtitle(frame, s)
		}
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(h heardSubtitle) bool {
		change := h.Subtitle
		if change.At = h.unstepped(&q.times.steps) + q.times.base + wrapTime(q.times.wraps); change.At >= dts+q.delay+picture.Length() {
			return false
		}
		q.showing = append(slices.DeleteFunc(q.showing, func(s fmp4.Subtitle) bool { return s.Name == change.Name }), change)
		frame = fmp4.WithSubtitle(frame, change)
		return true
	})
	return frame
}
