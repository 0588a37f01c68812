package grouping

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// Subtitles travel within the first picture's groups, as captions do. A group has each change in its time, and begins with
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
	waiting []fmp4.Subtitle // with the input's times
	showing []fmp4.Subtitle // with the channel's
	delay   time.Duration   // from when the open group's keyframe is decoded to when it is shown
}

// ListSubtitles names the input's streams of subtitles, each by its language and any role.
func (s *Source) ListSubtitles(names []string) {
	s.stale = s.stale || !slices.Equal(names, s.subtitles.names)
	s.subtitles.names = names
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
	q := &s.subtitles
	// A page comes a few rows at a time.
	q.waiting = slices.DeleteFunc(q.waiting, func(o fmp4.Subtitle) bool { return o.Name == change.Name && o.At >= change.At })
	q.waiting = append(q.waiting[max(0, len(q.waiting)-maxChanges):], change)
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
	q.waiting = slices.DeleteFunc(q.waiting, func(change fmp4.Subtitle) bool {
		if change.At += q.times.shift() + wrapTime(q.times.wraps); change.At >= dts+q.delay+picture.Length() {
			return false
		}
		q.showing = append(slices.DeleteFunc(q.showing, func(s fmp4.Subtitle) bool { return s.Name == change.Name }), change)
		frame = fmp4.WithSubtitle(frame, change)
		return true
	})
	return frame
}
