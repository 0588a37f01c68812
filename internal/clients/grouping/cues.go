package grouping

import (
	"bytes"
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/scte35"
)

// A cue is published when its picture is, not when it is announced, and is numbered by the time of its splice. So
// both sources send it at the same moment under the same number, whichever of its repeats they saw. See journal/native-ingest.md.

const (
	// cueLead lets a cue reach the edge before the group that it falls in.
	cueLead = 500 * time.Millisecond
	// cueReach is how far from the pictures' time a cue's can be meant.
	cueReach = 10 * time.Minute
	// repeatWindow is how soon a cue with no time of its own is a repeat, if it comes again.
	repeatWindow = 10 * time.Second
	// maxCues bounds those that wait, and those that are remembered.
	maxCues = 64
)

// groupWriter is a client.Track.
type groupWriter interface {
	Begin(seq uint64) error
	Write(timestamp int64, payload []byte) error
	Finish() error
}

type cue struct {
	scte35.Cue
	at      int64 // in the input's ticks while it waits, and then in the channel's
	section []byte
}

// cues sends each of an input's cues once.
type cues struct {
	out     groupWriter
	runs    *runClock
	counts  *Counts
	log     *slog.Logger
	waiting []cue // by time
	past    []cue
	next    int64 // the lowest number that is free
}

// ExpectCues adds the track of cues, unless there is one.
func (s *Source) ExpectCues() error {
	if s.cues != nil {
		return nil
	}
	track, err := s.Publisher.AddTrack(client.TrackConfig{Name: catalog.CueTrack, Timescale: wrapRate, Priority: cuePriority})
	if err == nil {
		s.cues, s.stale = &cues{out: track, runs: &s.runs, counts: s.Counts, log: s.Log}, true
	}
	return err
}

// Cue takes a section of SCTE-35, and the time of its splice on the input's timeline, at 90 kHz. It follows ExpectCues.
func (s *Source) Cue(at int64, c scte35.Cue, section []byte) {
	s.cues.add(cue{c, at, bytes.Clone(section)})
}

// sameEvent reports whether one cue restates the other, whatever their times.
func (c cue) sameEvent(o cue) bool {
	return bytes.Equal(c.section, o.section) || c.Kind != scte35.Other && c.Kind == o.Kind && c.ID == o.ID && c.Timed && o.Timed
}

func (q *cues) add(c cue) {
	cancels := func(o cue) bool { return c.Cancel && o.HasID && o.ID == c.ID && !o.Cancel }
	q.waiting = slices.DeleteFunc(q.waiting, func(o cue) bool {
		// Some encoders give every break the same ID, so a later one replaces an earlier only if it is that one moved a little.
		return cancels(o) || c.Timed && c.sameEvent(o) && ticksApart(c.at, o.at) < repeatWindow
	})
	switch {
	case c.Cancel && !slices.ContainsFunc(q.past, cancels): // nobody has heard of the event
	case len(q.waiting) == maxCues:
		q.log.Warn("leaving out a cue, since too many wait for their pictures", "most", maxCues)
	default:
		q.waiting = append(q.waiting, c)
		slices.SortStableFunc(q.waiting, func(a, b cue) int { return cmp.Compare(a.at, b.at) })
	}
}

func ticksApart(a, b int64) time.Duration { return media.TimeOf(a-b, wrapRate).Abs() }

// send publishes the cues whose pictures are about to be.
func (q *cues) send(l *timeline) error {
	if len(q.waiting) == 0 {
		return nil
	}
	return q.sendUpTo(toTicks(l.steps.reached()-l.steps.shift()), l.wraps*wrapTicks+toTicks(l.shift()))
}

func toTicks(t time.Duration) int64 {
	return int64(t/time.Second)*wrapRate + int64((t%time.Second*wrapRate).Round(time.Second)/time.Second)
}

// sendUpTo takes the time that the input has reached, and what turns its times into the channel's.
func (q *cues) sendUpTo(now, offset int64) (err error) {
	q.waiting = slices.DeleteFunc(q.waiting, func(c cue) bool {
		astray := ticksApart(c.at, now) > cueReach || c.at+offset < 0
		if !astray && c.at-now > toTicks(cueLead) {
			return false
		}
		switch c.at += offset; {
		case q.repeats(c):
		case astray:
			q.log.Warn("leaving out a cue whose time is far from the pictures'", "by", ticksApart(c.at-offset, now).Round(time.Second),
				"advice", "whatever changes the feed's timestamps must set the cues' pts_adjustment")
		default:
			seq := max(c.at, q.next)
			q.next = seq + 1
			q.counts.Cues.Add(1)
			q.runs.note(c)
			err = errors.Join(err, q.out.Begin(uint64(seq)), q.out.Write(c.at, c.section), q.out.Finish())
		}
		return true
	})
	return err
}

// repeats remembers a cue, and reports whether it has come before.
func (q *cues) repeats(c cue) bool {
	i := slices.IndexFunc(q.past, func(o cue) bool {
		return c.sameEvent(o) && (c.at == o.at || !c.Timed && ticksApart(c.at, o.at) < repeatWindow)
	})
	if i >= 0 {
		q.past[i] = c
	} else {
		q.past = append(q.past[max(0, len(q.past)-maxCues):], c)
	}
	return i >= 0
}
