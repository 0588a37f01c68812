package client

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/event"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// largestEvent is the most bytes in a group that is sent again for a whole budget.
	largestEvent = 16 << 10
	onArrival    = timetable.OnArrival
)

// lateness is how far behind its timetable a Publisher's most punctual track is being written. Its events are as late.
type lateness struct {
	mu    sync.Mutex
	track *Track // nil until one with a period has had a frame
	by    time.Duration
	at    time.Time
	zero  time.Time // when that track's timestamp 0 was due

	peak   time.Duration // the most of late
	peakAt time.Time
}

func (l *lateness) note(t *Track, now time.Time, by time.Duration, zero time.Time) {
	if t.late = by; by <= t.cfg.Period {
		by = min(by, t.endedLate) // it may be written a group at a time
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.track == t || by <= l.by || now.Sub(l.at) > t.cfg.Period {
		l.track, l.by, l.at, l.zero = t, by, now, zero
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

// inBacklog returns when the media's frame with some timestamp was due, and whether that is among those that are late, or have just been.
func (l *lateness) inBacklog(stamp time.Duration, now time.Time) (time.Time, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	due, most := l.zero.Add(stamp), max(l.peak, now.Sub(l.at)+l.by)
	return due, most > l.track.cfg.Period && !due.After(now) && now.Sub(due) <= most+onArrival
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
		stamp := media.TimeOf(g.timestamp, t.cfg.Timescale)
		if stamp == t.soonest.stamp {
			g.born = t.soonest.due(stamp, g.born)
		}
		g.event, g.dated, g.born = true, current, g.born.Add(-late)
		if due, late := t.events.Due(g.born, stamp); late && (!current || t.p.lateness.explains(g.written.Sub(due))) {
			g.born = due
		} else if due, late := t.p.lateness.inBacklog(stamp, g.written); late {
			g.born = earlier(g.born, due) // too few have come to vouch for their timestamps, but this one is the media's
		} else if current {
			t.events.Note(g.born, stamp)
		}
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

// hear enters a whole group in the subscription's ledger, if it is an event. Two relays may give one different numbers.
func (f *flight) hear() *event.Event {
	r, s := f.request, f.request.sub
	cues := s.track == catalog.CueTrack
	if f.state || !s.sparse && !cues {
		return nil
	}
	born := f.bornAt()
	e := &event.Event{Sender: event.Sender{Relay: strconv.Itoa(r.conn.id), Serial: r.id}, Source: f.source, Seq: media.Seq(f.seq), Born: born, Made: born}
	if len(f.frames) > 0 {
		e.Stamp = media.TimeOf(f.frames[0].Timestamp, r.timescale)
		e.Says(f.frames[0].Payload, cues)
	}
	s.events.Hear(e)
	return e
}
