package hls

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// How long a group may be overdue before something else is listed in its place.
const (
	// A gap stops a player anyway, so it waits as long as other viewers do.
	gapWait = media.DefaultBudget
	// A stand-in must come before a player that is three segments behind runs dry.
	standInWait = 2 * time.Second
	// When a whole source is late, its tracks still come within this of each other.
	peerWait = time.Second
)

// keepPace lists what is overdue, so that the playlist moves at the channel's pace
// through an outage and players keep asking.
func (t *track) keepPace(now time.Time) {
	if t.channel.ended() || t.empty() && !t.startWithout(now) {
		return
	}
	settled := now.Add(-peerWait)
	now = now.Add(-t.lag)
	if t.rest != nil && now.Sub(t.rest.finished()) > t.period+standInWait {
		t.listRest()
	}
	for t.rest == nil && t.overdue(now, standInWait) {
		before := *t.newest()
		// Nobody has asked for a while, so most of what is overdue need never be listed.
		if unseen := (now.Sub(before.finished()) - 2*maxListed*t.period).Truncate(t.period); unseen > 0 {
			before.number += media.Seq(unseen / t.period)
			before.born, before.start = before.born.Add(unseen), before.start+unseen
		}
		s := t.missing(&before, t.period)
		if s.gap() && !t.overdue(now, gapWait) || s.came.After(settled) {
			return
		}
		t.append(s)
	}
}

func (t *track) overdue(now time.Time, wait time.Duration) bool {
	return now.Sub(t.newest().finished()) > t.period+wait
}

// wanting reports whether the track needs others to stand in for it, or soon will.
func (t *track) wanting(now time.Time) bool {
	return t.empty() && t.stopped() || !t.empty() && (!t.newest().own() || t.overdue(now.Add(-t.lag), 0))
}

// startWithout begins the playlist of a track that has brought nothing, in step with one
// that plays, and reports whether it has.
func (t *track) startWithout(now time.Time) bool {
	for _, other := range t.channel.tracks {
		if other.last == nil || other.empty() || t.invalid != nil || min(now.Sub(t.since), now.Sub(other.filled)) < gapWait {
			continue
		}
		first := other.listed()[0]
		t.target, t.period = other.target, other.period
		t.append(t.missing(&segment{
			number: first.number - 1, shift: first.shift, era: first.era, header: t.header, born: first.born, start: first.start,
		}, t.period))
		return true
	}
	return false
}

// missing returns what to list after before, when the track has no group for it. While
// another track plays, that is silence or another rendition's picture. Otherwise it is
// a gap, at which players stop until there is more.
func (t *track) missing(before *segment, duration time.Duration) *segment {
	s := &segment{
		number: before.number + 1, shift: before.shift, retimed: before.retimed, rescaled: before.rescaled, era: before.era, header: before.header,
		born: before.finished(), start: before.end(), duration: duration,
	}
	peer := t.peer(s)
	if peer == nil || peer.era.number < before.era.number {
		s.era = t.channel.eraOf(s, before.era)
		s.start += before.era.origin.Sub(s.era.origin)
		return s
	}
	s.born, s.came = s.bornBy(peer), peer.came
	inStep := s.born.Sub(peer.born).Abs() < duration/2 && (peer.duration-duration).Abs() < duration/4
	if inStep {
		s.born, s.duration = peer.born, min(peer.duration, t.longest())
	}
	s.retimed = s.retimed || peer.retimed
	s.era, s.start = peer.era, peer.start+s.born.Sub(peer.born)
	if t.video {
		if inStep && peer.header.format == s.header.format && peer.header.mp4.ID == s.header.mp4.ID {
			s.header, s.parts, s.size, s.etag, s.standIn = peer.header, peer.parts, peer.size, peer.etag, true
		}
		return s
	}
	from := s.start
	if s.adjoins(before, t.longest()) {
		from = before.end()
	}
	if quiet := s.silence(from, s.end()); quiet != nil {
		// It keeps the peer's age, so that rounding to frames never adds up.
		quiet.born, quiet.standIn = s.finished().Add(-quiet.duration), true
		return quiet
	}
	return s
}

// bornBy dates s by another track's segment, if their timestamps can be compared.
func (s *segment) bornBy(other *segment) time.Time {
	if s.era != other.era {
		return s.born
	}
	return other.born.Add(s.start - other.start)
}

// adjoins reports whether s could be stretched back to the end of before.
func (s *segment) adjoins(before *segment, longest time.Duration) bool {
	span := s.end() - before.end()
	return !before.gap() && before.era == s.era && span > 0 && span <= longest
}

// peer returns another track's own segment from the time of s. Of several, it takes
// the picture nearest in size to this track's.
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
	if before := t.newest(); s.adjoins(before, t.longest()) {
		if quiet := s.silence(before.end(), s.start); quiet != nil {
			s.prepend(quiet)
		}
	}
	if peer := t.peer(s); peer != nil && peer.era == s.era && s.duration < t.period*9/10 {
		if quiet := s.silence(s.end(), min(peer.end(), s.start+t.period)); quiet != nil {
			quiet.prepend(s)
			*s = *quiet
		}
	}
}
