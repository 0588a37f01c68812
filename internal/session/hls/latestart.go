package hls

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

// A relay that begins to serve a channel gets each track's recent past in a burst, in no order. It must
// come to the stand-ins that a relay which had the groups as they came has listed.

// burstGap is longer than the groups of that past are apart, on a link with room.
const burstGap = 250 * time.Millisecond

// awaitStart gives a track that has just been asked for the time to bring its past, or to show that it had died and needs stand-ins.
func (h *Handler) awaitStart(b bound, e *entry, c *catalog.Catalog, t *track) {
	started := func() bool {
		now := time.Now()
		return t.served || !t.empty() && !t.wasDead(now) || now.Sub(t.since) > standInWait+2*burstGap || t.channel.over()
	}
	e.mu.Lock()
	done := started()
	e.mu.Unlock()
	for !done && !b.passed() {
		t.read(b.within(burstGap), started, func() { done = started() || t.stopped() })
		if !done {
			h.watchPictures(e, c)
		}
	}
}

// wasDead reports whether a track that has started lately ends so long ago that another relay has listed a stand-in since.
func (t *track) wasDead(now time.Time) bool {
	return now.Sub(t.filled) < budget && !t.newest().gap() && now.Sub(t.newest().finished()) > t.period+standInWait
}

// fillGaps replaces the gaps that no player has seen, where another track has come since.
func (t *track) fillGaps(now time.Time) {
	if !t.mayFillGaps(now) {
		return
	}
	for i, gap := range t.segments[1:] {
		if !gap.gap() {
			continue
		}
		if s := t.missing(t.segments[i], gap.duration); !s.gap() && s.number == gap.number {
			t.segments[i+1], t.size = s, t.size+s.size
		}
	}
}

func (t *track) mayFillGaps(now time.Time) bool {
	return !t.served && now.Sub(t.filled) < budget && t.find(t.isHole) != nil
}

// reachBack puts stand-ins before the first group of a track that has just started, as far back as another track goes. A relay that
// was serving the track has listed them. They are listed here too, unless a player has had the playlist without them.
func (t *track) reachBack(now time.Time) {
	for t.young(now) {
		first := t.segments[0]
		// Groups from before the tap's reach may exist.
		if first.number < 2 || first.born.Add(-t.period).Before(t.reach) || first.born.Add(-t.period).Before(t.channel.began) {
			return
		}
		s := t.missing(first.gapAt(first.number-2, first.start-t.period-max(0, t.period-first.duration), 0), t.period)
		if s.gap() || s.number != first.number-1 {
			return
		}
		if !t.served && t.first == first.number {
			t.segments[0] = new(*first) // a request may be reading it
			if t.padStart(t.segments[0], s); media.Seq(len(t.segments)) < t.length() {
				t.first = s.number
			}
		}
		t.segments, t.size = slices.Insert(t.segments, 0, s), 0
		for _, held := range t.segments {
			t.size += held.size
		}
	}
}

// young reports whether the track has started lately, and has dropped no segment.
func (t *track) young(now time.Time) bool {
	return !t.empty() && now.Sub(t.filled) < budget && len(t.segments) >= t.entries && media.Seq(len(t.segments)) < 2*t.length()
}

// startedAfter reports whether the track has just started, a little after the segment that n asks for.
func (t *track) startedAfter(n name) bool {
	t.channel.mu.Lock()
	defer t.channel.mu.Unlock()
	return t.young(time.Now()) && !n.copied && n.number < t.segments[0].number && t.segments[0].number-n.number <= t.length()
}

// shortStart returns the number at which the playlist begins, if another relay's may begin before that, and otherwise 0.
func (w *window) shortStart() media.Seq {
	if w.empty() || w.listed()[0].gap() || media.Seq(len(w.listed())) >= w.length() {
		return 0
	}
	return w.first
}

// sinceShortStart leaves out what is older than the first playlist of a player, whose media sequence must never fall.
// If that segment is a gap, the number is an outage's.
func sinceShortStart(listed []*segment, joined media.Seq) []*segment {
	return listed[max(0, slices.IndexFunc(listed, func(s *segment) bool { return s.number == joined && !s.gap() })):]
}
