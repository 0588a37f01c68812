package transmux

import (
	"bytes"
	"time"

	"github.com/hitless/hitless/internal/clients/grouping"
	"github.com/hitless/hitless/internal/format/elementary"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/scte35"
)

// The output takes the steps out of a feed's times, but sees no picture before the first keyframe. So cues wait for that here,
// and follow the steps of the pictures that are left out. See journal/bugs/cue-at-a-step-lands-on-another-picture.md.

const (
	maxEarlyCues = 64
	// leastStep is more than a picture's times go back by when they are reordered, and than its arrival wanders.
	leastStep = 300 * time.Millisecond
)

// heardCue has its splice's time, and that of the picture before it.
type heardCue struct {
	scte35.Cue
	at, picture int64
	section     []byte
}

// earlyCues are those that have come before the feed is open.
type earlyCues struct {
	cues []heardCue
	// The latest picture: when it is decoded, how long after the one before, and when it came.
	dts, length int64
	came        time.Time
}

// cue passes one on, or keeps it until the feed is open.
func (ts *transportStream) cue(c heardCue) {
	if e := &ts.early; !ts.feed.open {
		c.section = bytes.Clone(c.section)
		e.cues = append(e.cues[max(len(e.cues)+1-maxEarlyCues, 0):], c)
		return
	}
	ts.feed.out.Cue(c.at, c.picture, c.Cue, c.section)
}

// open passes on the cues that have been kept.
func (ts *transportStream) open() {
	for _, c := range ts.early.cues {
		ts.cue(c)
	}
	ts.early.cues = nil
}

// follow takes the next picture. shown is when the last was.
func (e *earlyCues) follow(next elementary.Stamp, shown int64, now time.Time) {
	apart := media.TimeOf(next.DTS-e.dts, elementary.Rate)
	switch {
	case e.came.IsZero():
	case apart >= 0 && apart < now.Sub(e.came)+leastStep: // a loss takes as long as its gap
		e.length = next.DTS - e.dts
	default:
		step := next.DTS - e.dts - e.length
		for i, c := range e.cues {
			// One that comes between the two sides opens the step, unless the new times can't be its own.
			if opens := c.picture == shown && c.Timed && grouping.UsualNotice(c.at-next.PTS); !opens {
				e.cues[i].at += step
			}
			e.cues[i].picture += step
		}
	}
	e.dts, e.came = next.DTS, now
}
