package hls

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// How long a group may be overdue before something else is listed in its place.
const (
	// A gap cannot be taken back, so while a source may yet bring the group, it waits as long as other viewers do.
	gapWait = media.DefaultBudget
	// A stand-in must come before a player that is three segments behind runs dry.
	standInWait = 2 * time.Second
	// When a whole source is late, its tracks still come within this of each other.
	peerWait = time.Second
)

// maxSlip is how far timestamps may move against the groups' ages and still be the
// same timeline. A failover moves them by the skew between two sources, which is less.
const maxSlip = media.DefaultBudget

// keepPace lists what is overdue, so that the playlist moves at the channel's pace
// through an outage and players keep asking.
func (t *track) keepPace(now time.Time) {
	if t.channel.over() || t.empty() && !t.startWithout(now) {
		return
	}
	if t.rest != nil && t.overdue(now) > standInWait {
		t.listRest()
	}
	forGap := gapWait
	if t.channel.sourceless {
		forGap = min(gapWait, t.target*5/4-t.period) // a playlist must change within one and a half target durations
	}
	for t.rest == nil && (t.overdue(now) > min(standInWait, forGap) || t.wasDead(now) && now.Sub(t.came) >= peerWait) {
		before := t.newest()
		// Nobody has asked for a while, so most of what is overdue need never be listed.
		if unseen := int64(t.overdue(now)/t.period) - 2*maxListed; unseen > 0 {
			before = before.gapAt(before.number+media.Seq(unseen), before.start+time.Duration(unseen)*t.period, before.duration)
		}
		s := t.missing(before, t.period)
		if s.gap() && t.overdue(now) <= forGap || now.Sub(s.came) < peerWait {
			return
		}
		// After the relay's own pause, the groups may be waiting in its links, or for those to come back.
		if paused := t.channel.pausedSince; paused(now.Add(-peerWait)) || s.gap() && paused(now.Add(-gapWait)) {
			return
		}
		t.list(s)
		t.channel.wake()
		if s.standIn && s.finished().Sub(t.came) >= minPeriod { // with odd timestamps, one peer can stand in for every number
			t.reached, t.came = s.number, s.finished()
		}
	}
}

// awaitStandIn waits for something while the track has stopped and another plays on. A playlist may have hinted at the next stand-in.
func (t *track) awaitStandIn(b bound, ready func() bool) {
	c := t.channel
	c.mu.Lock()
	defer c.mu.Unlock()
	playing := func(other *track) bool { return !other.stopped() && !other.empty() && other.newest().own() }
	for t.stopped() && !t.empty() && slices.ContainsFunc(c.tracks, playing) && !b.passed() {
		if t.keepPace(time.Now()); ready() {
			return
		}
		c.await(b.within(lookAgain))
	}
}

// overdue returns how long ago the group that follows the playlist should have come. It goes by the last that
// did come, so a source that has slipped doesn't find each of its numbers already taken by a gap.
func (t *track) overdue(now time.Time) time.Duration {
	gaps := t.newest().number - min(t.reached, t.newest().number)
	return now.Sub(t.came) - time.Duration(gaps+1)*t.period
}

// wanting reports whether the track needs others to stand in for it, or soon will.
func (t *track) wanting(now time.Time) bool {
	return t.empty() && (t.stopped() || t.absent()) || !t.empty() && (!t.newest().own() || t.overdue(now) > 0 || t.mayFillGaps(now))
}

// absent reports whether no source lists the track.
func (t *track) absent() bool {
	_, listed := t.listedIn(t.channel.catalog)
	return !listed
}

// startWithout begins the playlist of a track that has brought nothing, in step with one
// that plays, and reports whether it has.
func (t *track) startWithout(now time.Time) bool {
	for _, other := range t.channel.tracks {
		first := other.find(func(s *segment) bool { return s.own() && s.number >= other.first })
		if first == nil || t.invalid != nil || !t.absent() && min(now.Sub(t.since), now.Sub(other.filled)) < t.patienceBeside(first) {
			continue
		}
		t.target, t.period, t.filled = other.target, other.period, now
		before := first.gapAt(first.number-1, first.start, 0)
		before.header = t.header
		t.append(t.missing(before, t.period))
		t.reached, t.came, t.entries = t.newest().number, first.finished(), 1
		return true
	}
	return false
}

// patienceBeside returns how long a track that has brought nothing is waited for, once another has brought s.
func (t *track) patienceBeside(s *segment) time.Duration {
	switch {
	case !t.video:
		return standInWait
	case s.header.Height > 0 && s.header.replaces(t.header):
		return peerWait
	}
	return gapWait
}

// missing returns what to list after before, when the track has no group for it. While
// another track plays, that is silence or another rendition's picture. Otherwise it is
// a gap, at which players stop until there is more.
func (t *track) missing(before *segment, duration time.Duration) *segment {
	s := before.gapAt(before.number+1, before.end(), duration)
	peer := t.peer(s)
	if peer == nil {
		return s
	}
	s.born, s.came, s.origin, s.counted = s.bornBy(peer), peer.came, peer.origin, peer.counted
	inStep := s.born.Sub(peer.born).Abs() < duration/2 && (peer.duration-duration).Abs() < duration/4
	if inStep {
		s.born, s.duration = peer.born, min(peer.duration, t.longest())
	}
	if inStep && peer.period > 0 {
		s.number = max(s.number, peer.number) // its source has left numbers out
	}
	s.start = peer.start + s.born.Sub(peer.born)
	if t.video {
		if inStep && peer.header.replaces(s.header) {
			s.header, s.delay, s.content, s.size, s.standIn = peer.header, peer.delay, peer.content, peer.size, true
		}
		return s
	}
	from := s.start
	if s.delay = 0; s.adjoins(before, t.longest()) {
		from = before.end()
	}
	if quiet := s.silence(from, s.end()); quiet != nil {
		// It keeps the peer's age, so that rounding to frames never adds up.
		quiet.duration = min(quiet.duration, t.longest())
		quiet.born, quiet.standIn = s.finished().Add(-quiet.duration), true
		return quiet
	}
	return s
}

// replaces reports whether a player can take a picture with this header in the place of one with the other.
func (h *header) replaces(other *header) bool {
	return h.format == other.format && h.mp4.ID == other.mp4.ID
}

// bornBy dates s by another track's segment, if their timestamps can be compared.
func (s *segment) bornBy(other *segment) time.Time {
	if born := other.born.Add(s.start - other.start); born.Sub(s.born).Abs() <= maxSlip {
		return born
	}
	return s.born
}

// adjoins reports whether s could be stretched back to the end of before.
func (s *segment) adjoins(before *segment, longest time.Duration) bool {
	span := s.end() - before.end()
	return !before.gap() && span > 0 && span <= longest
}

// peer returns another track's own segment from the time of s. Of several, it takes
// the picture nearest in size to this track's, in its format if there is one.
func (t *track) peer(s *segment) *segment {
	var found []*segment
	for _, other := range t.channel.tracks {
		covers := func(o *segment) bool {
			middle := s.bornBy(o).Add(s.duration / 2)
			return o.own() && !middle.Before(o.born) && middle.Before(o.finished())
		}
		if o := other.find(covers); o != nil && other != t {
			found = append(found, o)
		}
	}
	if len(found) == 0 {
		return nil
	}
	distance := func(o *segment) int {
		if o.header.Height == 0 {
			return 1 << 20 // sound comes after any picture
		}
		if t.video && !o.header.replaces(s.header) {
			return 1 << 19
		}
		return max(o.header.Height-t.header.Height, t.header.Height-o.header.Height)
	}
	return slices.MinFunc(found, func(a, b *segment) int { return distance(a) - distance(b) })
}

// pad fills with silence the part of a group's time in which the sound had dropped out.
// Browsers stop the picture at a hole in the sound.
func (t *track) pad(s *segment) {
	if t.video || t.empty() || s.duration > t.period*9/10 {
		return
	}
	t.padStart(s, t.newest())
	if peer := t.peer(s); peer != nil && s.duration < t.period*9/10 && s.run.ID == 0 { // a hitless publisher's next group follows on
		if quiet := s.silence(s.end(), min(peer.end(), s.start+t.period)); quiet != nil {
			quiet.prepend(s)
			*s = *quiet
		}
	}
}

func (t *track) padStart(s, before *segment) {
	if t.video || s.duration > t.period*9/10 || !s.adjoins(before, t.longest()) {
		return
	}
	if quiet := s.silence(before.end(), s.start); quiet != nil {
		s.prepend(quiet)
	}
}
