package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quic-go/quic-go/quicvarint"

	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/policy/supply"
)

const (
	// A track keeps a group for a slow connection this long after its last frame.
	keepFor = media.DefaultBudget
	// keepBytes bounds what it keeps, besides the latest group.
	keepBytes = media.MaxGroup

	maxTimestamp = 1<<60 - 1 // so that a difference fits the wire
)

// TrackConfig describes a track.
type TrackConfig struct {
	Name      string
	Timescale uint64 // timestamp units a second; 0 means 1,000,000
	Priority  uint8  // higher goes first
	// Period is the time from the start of one group to the start of the next. Setting it declares that
	// groups are numbered by that time and never rest, that timestamps are the media's own, and that Finish
	// is called only for whole groups. Relays then know each group's age, and need not guess it.
	//
	// A guess can serve a stale group, or drop a fresh one, after an early fault.
	// It is off because only the application knows whether those things hold. Set it whenever
	// they do. See journal/declared-time.md.
	Period time.Duration
	// State marks a track whose latest group never goes stale, and is sent to any
	// relay that asks, however late. A track named "catalog.json" always is one. Any other
	// name must also be in the relays' state-tracks setting, or they treat it as media.
	// It is off because media must go stale. Turn it on for a track that every joiner needs
	// and that seldom changes. See
	// journal/bugs/state-track-goes-stale-under-another-name.md.
	State bool
}

// Track is one track of a Publisher. It has at most one open group. Its methods
// fail once the Publisher has stopped, with the same error as Publisher.Err.
type Track struct {
	p     *Publisher
	cfg   TrackConfig
	added time.Time

	mu      sync.Mutex
	groups  []*outgoing // rising; only the last can be open
	open    *outgoing
	cursors []*cursor
	size    int       // of groups
	next    uint64    // the lowest number that may begin
	asked   time.Time // when a relay first subscribed
	warned  bool      // see warnIfUnreadable
	changed broadcast

	timetable       timetable.Timetable
	timed           bool          // that has had a frame
	late, endedLate time.Duration // its latest frame, and the last of the group before
	events          timetable.Events
	soonest         madeFrame // for its timestamp, of those given to Made
}

// outgoing is a group being published. It belongs to its Track's lock, but
// frames is only ever appended to, so a copy of the slice may be read without.
type outgoing struct {
	seq          uint64
	frames       []media.Frame
	size         int
	timestamp    int64
	first, reach time.Duration // the first frame's timestamp, and how far the highest lies beyond it
	held         time.Duration // how far beyond it lies the latest that is held back
	begun        time.Time
	due          time.Time // when it began by the track's timetable, if that has a period
	born         time.Time // when its first frame was written, or was due if it is an event
	written      time.Time // its last frame
	event        bool      // see dateEvent
	dated        bool      // by media that was flowing
	finished     bool
	aborted      bool
}

var errNoGroup = errors.New("no group is open; call Begin first")

func newTrack(p *Publisher, cfg TrackConfig) (*Track, error) {
	if cfg.Timescale > quicvarint.Max {
		return nil, fmt.Errorf("timescale %d is too large", cfg.Timescale)
	}
	cfg.Timescale = cmp.Or(cfg.Timescale, 1_000_000)
	cfg.State = cfg.State || cfg.Name == "catalog.json"
	t := &Track{p: p, cfg: cfg, added: time.Now(), timetable: timetable.Timetable{Period: cfg.Period, OwnStamps: true}}
	return t, cmp.Or(checkName("track", cfg.Name, media.MaxName), t.declaration().Validate())
}

// change runs f under the lock, and wakes the senders.
func (t *Track) change(f func() error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.p.writable(); err != nil {
		return err
	}
	defer t.changed.signal()
	return f()
}

// Begin opens group seq, which must be above the last, and aborts a group still open. Browsers need it below 2^53.
// Numbers should rise by one. Without a Period they may rise by any regular step.
func (t *Track) Begin(seq uint64) error {
	return t.change(func() error {
		if seq < t.next || seq >= quicvarint.Max {
			return fmt.Errorf("group %d of track %q is out of order: the next is at least %d, and below 2^62-1", seq, t.cfg.Name, t.next)
		}
		t.abort()
		now := time.Now()
		t.expire(now)
		t.open, t.next = &outgoing{seq: seq, begun: now, written: now}, seq+1
		t.groups = append(t.groups, t.open)
		return nil
	})
}

// expire drops the groups that are past the limits, and those that every subscription has left behind and no new one would be offered.
// The latest finished group stays, for the sake of state tracks.
func (t *Track) expire(now time.Time) {
	for len(t.groups) > 1 && t.groups[1].finished {
		g, finished := t.groups[0], t.size
		if t.open != nil {
			finished -= t.open.size
		}
		wanted := g.summary().Fresh(now) || g.isFreshEvent() || slices.ContainsFunc(t.cursors, func(c *cursor) bool { return c.seq <= g.seq })
		if wanted && now.Sub(g.written) <= keepFor && finished <= keepBytes {
			return
		}
		t.size -= g.size
		t.groups[0] = nil
		t.groups = t.groups[1:]
	}
}

// Write adds a frame to the open group. It copies payload. A frame that takes the
// group past a limit is an error, and aborts the group. Stock browser players cannot read a group with a negative timestamp.
func (t *Track) Write(timestamp int64, payload []byte) error {
	return t.change(func() error {
		g := t.open
		if g == nil {
			return errNoGroup
		}
		const overhead = 12 // the most that a frame's header takes
		var err error
		switch {
		case timestamp > maxTimestamp || timestamp < -maxTimestamp:
			err = fmt.Errorf("timestamp %d is beyond 2^60", timestamp)
		case len(payload) > media.MaxFrame:
			err = fmt.Errorf("a frame of %d bytes is over the limit of %d", len(payload), media.MaxFrame)
		case g.size+len(payload)+overhead > media.MaxGroup || len(g.frames) == media.MaxGroupFrames:
			err = fmt.Errorf("group %d is over the limit of %d bytes or %d frames", g.seq, media.MaxGroup, media.MaxGroupFrames)
		}
		if err != nil {
			t.abort()
			return err
		}
		frame := media.AppendFrame(make([]byte, 0, len(payload)+overhead), timestamp-g.timestamp, payload)
		g.frames, g.timestamp, g.written = append(g.frames, frame), timestamp, time.Now()
		g.size += len(frame)
		t.size += len(frame)
		t.expire(g.written)
		t.keepTime(g)
		t.warnIfUnreadable(g)
		return nil
	})
}

// Finish says that the open group is whole.
func (t *Track) Finish() error {
	return t.change(func() error {
		if t.open == nil {
			return errNoGroup
		}
		t.timetable.End()
		t.open.finished, t.open = true, nil
		return nil
	})
}

// Abort says that the open group, if any, will never be whole.
func (t *Track) Abort() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.abort()
	t.changed.signal()
}

func (t *Track) abort() {
	if g := t.open; g != nil {
		g.aborted, t.open = true, nil
		t.groups, t.size = without(t.groups, g), t.size-g.size
	}
}

// recount forgets the track's groups and their times, unless it holds state.
func (t *Track) recount() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.cfg.State {
		t.abort()
		t.groups, t.size, t.next, t.asked = nil, 0, 0, time.Time{}
		t.timetable, t.timed, t.soonest = timetable.Timetable{Period: t.cfg.Period, OwnStamps: true}, false, madeFrame{}
		t.changed.signal()
	}
}

// first returns the number at which a new subscription starts. A relay dates a
// group by its arrival, so it must not be sent one that has been lying here: only
// the group in progress, and those that had a frame within recent.
func (t *Track) first(recent time.Duration) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	first := t.next
	for _, g := range slices.Backward(t.groups) {
		if g == t.open || t.cfg.State || time.Since(g.written) < recent {
			first = g.seq
		}
		if t.cfg.State && g.finished {
			break
		}
	}
	return first
}

// summary describes g to the policy.
func (g *outgoing) summary() supply.Group {
	return supply.Group{Born: earlier(g.begun, g.due), Begun: g.begun, Written: g.written, Size: g.size, Finished: g.finished}
}

// describe returns the summary of a view of a group, and of the groups after it.
func (t *Track) describe(g *outgoing) (group supply.Group, following []supply.Group) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, next := range t.groups {
		if next.seq > g.seq {
			following = append(following, next.summary())
		}
	}
	return g.summary(), following
}

// isNew reports whether a relay that heard of the channel at announced may have wanted the track, and not been able to ask yet.
// One that has been refused a track asks again a second later. It needs the lock.
func (t *Track) isNew(announced time.Time) bool {
	return t.asked.IsZero() && (announced.IsZero() || time.Since(later(t.added, announced)) < resendRecent)
}

// ask notes a subscription, and reports whether it found the track new.
func (t *Track) ask(announced time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	isNew := t.isNew(announced)
	if t.asked.IsZero() {
		t.asked = time.Now()
	}
	return isNew
}

// awaitsRequest reports whether the track is new, and has groups to send.
func (t *Track) awaitsRequest(announced time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.isNew(announced) && len(t.groups) > 0
}

// A cursor is a subscription's place in a track. It may yet send the groups from seq on.
type cursor struct {
	t   *Track
	seq uint64
}

func (t *Track) newCursor() *cursor {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := &cursor{t: t}
	t.cursors = append(t.cursors, c)
	return c
}

func (c *cursor) close() {
	c.t.mu.Lock()
	defer c.t.mu.Unlock()
	c.t.cursors = without(c.t.cursors, c)
}

// from returns the first group from seq on that is worth sending, or else a
// channel that is closed at the next change.
func (c *cursor) from(seq uint64) (*outgoing, <-chan struct{}) {
	t := c.t
	t.mu.Lock()
	defer t.mu.Unlock()
	c.seq = seq
	for _, g := range t.groups {
		// An open group that has stalled waits for its next frame, which dates it truly.
		limit := keepFor
		if g == t.open {
			limit = resendRecent
		}
		if g.seq >= seq && (t.cfg.State || time.Since(g.written) < limit) {
			return g, nil
		}
	}
	return nil, t.changed.wait()
}

// view returns g as it is now, and a channel that is closed at the next change.
func (t *Track) view(g *outgoing) (outgoing, <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return *g, t.changed.wait()
}
