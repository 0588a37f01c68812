package feed

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

// A joiner asks for its best source before it has heard of the others. If another source's copy is crossing a narrow link
// already, the answer would fill that link's sockets at once, and nothing could take it back. So the relay at
// the near end holds the request for a moment, and reports the least backlog on both feeds. The joiner's edge then
// takes the copy that crosses anyway, unless that is of no use to it.

// heldFor is more than an edge needs to answer.
const heldFor = 300 * time.Millisecond

// held is the state of a joiner's request.
type held struct {
	since time.Time
	by    *Feed // nil unless it is held
}

// trackName is what the feeds of one track have in common, whatever their source.
type trackName struct{ channel, name string }

func (f *Feed) trackName() trackName { return trackName{f.origin.Channel, f.origin.Name} }

// noteCrossing takes a whole group from upstream.
func (f *Feed) noteCrossing(now time.Time) {
	if l := f.link; l != nil && l.narrow(now) && f.keep > 0 {
		if l.crossing == nil {
			l.crossing = map[trackName]*Feed{}
		}
		l.crossing[f.trackName()] = f
	}
}

// holdsBack reports whether a request for frames must wait before it goes out on l.
func (f *Feed) holdsBack(now time.Time, l *link, want wire.Want) bool {
	if !want.Carry || f.asked.Carry || !l.narrow(now) || slices.ContainsFunc(f.requesters, (*requester).plays) {
		f.endHold()
		return false
	}
	if other := l.crossing[f.trackName()]; f.held.by == nil && other != nil && other.origin.Source != f.origin.Source && other.flows(now) &&
		!slices.ContainsFunc(f.requesters, func(r *requester) bool { return r.want.Carry && r.held }) {
		for _, r := range f.requesters {
			r.held = r.held || r.want.Carry
		}
		f.held = held{now, other}
		f.setInTheWay(true)
		other.setInTheWay(true)
	}
	return f.held.by != nil
}

// plays reports whether the requester wants frames, and has had a group before.
func (r *requester) plays() bool { return r.want.Carry && r.want.From > 0 }

// flows reports whether the feed is bringing frames for viewers who play.
func (f *Feed) flows(now time.Time) bool {
	return f.asked.Carry && f.upstream.State == wire.Live && len(f.copies) > 0 && now.Sub(f.copies[len(f.copies)-1].Grew) < backlogFades+f.upstream.Gap
}

// endHoldAfter lets a request go that has waited long enough.
func (f *Feed) endHoldAfter(now time.Time) {
	if f.held.by != nil && now.Sub(f.held.since) >= heldFor {
		f.endHold()
		f.table.touch(f)
	}
}

func (f *Feed) endHold() {
	if other := f.held.by; other != nil {
		f.held.by = nil
		f.setInTheWay(false)
		other.setInTheWay(false)
	}
}

func (f *Feed) setInTheWay(is bool) {
	f.backlog.inTheWay = is
	f.publish()
}
