package client

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/scte35"
)

const (
	// largestEvent is the most bytes in a group that is sent again for a whole budget.
	largestEvent = 16 << 10
	// onArrival is so little lateness that an event's arrival dates it.
	onArrival = 100 * time.Millisecond
	// maxCues is how many delivered cues a subscription remembers.
	maxCues = 256
)

// lateness is how far behind its timetable a Publisher's most punctual track is being written. Its events are as late.
type lateness struct {
	mu    sync.Mutex
	track *Track // nil until one with a period has had a frame
	by    time.Duration
	at    time.Time

	peak   time.Duration // the most of late
	peakAt time.Time
}

func (l *lateness) note(t *Track, now time.Time, by time.Duration) {
	if t.late = by; by <= t.cfg.Period {
		by = min(by, t.endedLate) // it may be written a group at a time
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.track == t || by <= l.by || now.Sub(l.at) > t.cfg.Period {
		l.track, l.by, l.at = t, by, now
	}
	if l.by >= l.peak || now.Sub(l.peakAt) > t.cfg.Period {
		l.peak, l.peakAt = l.by, now
	}
}

func (l *lateness) forgive() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.peak = 0
}

// explains reports whether the media has just been so late.
func (l *lateness) explains(late time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return late <= l.peak+onArrival
}

// read reports whether there is such a track, and whether that flows.
func (l *lateness) read(now time.Time) (by time.Duration, known, current bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(l.by, 0), l.track != nil, l.track != nil && now.Sub(l.at) <= l.track.cfg.Period
}

// dateEvent takes the first frame of a group on a track with no period. Relays take that for an event, beside media with one.
func (t *Track) dateEvent(g *outgoing) {
	if late, known, current := t.p.lateness.read(g.born); known && !t.cfg.State && !strings.HasPrefix(t.cfg.Name, "video") && !strings.HasPrefix(t.cfg.Name, "audio") {
		g.event, g.dated, g.born = true, current, g.born.Add(-late)
		t.events.date(g, media.TimeOf(g.timestamp, t.cfg.Timescale), &t.p.lateness)
	}
}

// eventClock dates the events of a pause by their timestamps, since they may be written before the media's backlog or after it.
type eventClock struct {
	born    time.Time // of the last event that the media dated
	stamp   time.Duration
	trusted bool // its timestamp had kept time since the one before
}

func (c *eventClock) date(g *outgoing, stamp time.Duration, l *lateness) {
	stamped, passed := stamp-c.stamp, g.born.Sub(c.born)
	due := c.born.Add(stamped)
	switch {
	case c.trusted && stamped > 0 && passed-stamped > onArrival && (!g.dated || l.explains(g.written.Sub(due))):
		g.born = due
	case g.dated:
		*c = eventClock{g.born, stamp, !c.born.IsZero() && (stamped-passed).Abs() < passed/2}
	}
}

// isFreshEvent reports whether g is to be offered to any relay that can be told its birth.
func (g *outgoing) isFreshEvent() bool {
	return g.event && g.finished && g.size <= largestEvent && time.Since(g.born) < keepFor
}

// firstEvent returns the number of the first such group.
func (u *uplink) firstEvent(t *Track) (seq uint64, ok bool) {
	u.mu.Lock()
	dated := u.timing
	u.mu.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.IndexFunc(t.groups, (*outgoing).isFreshEvent); dated && i >= 0 {
		return t.groups[i].seq, true
	}
	return 0, false
}

// cue is one that a subscription has had. Two relays may give it different numbers.
type cue struct {
	scte35.Identity
	at time.Duration
}

// cue returns the group as one, if it is.
func (f *flight) cue() (c cue, ok bool) {
	if r := f.request; r.sub.track == catalog.CueTrack && len(f.frames) > 0 && !f.state {
		c.Identity, ok = scte35.Identify(f.frames[0].Payload)
		c.at = media.TimeOf(f.frames[0].Timestamp, r.timescale)
	}
	return c, ok
}

func (c cue) repeats(old cue) bool { return c.Same(old.Identity, c.at-old.at) }
