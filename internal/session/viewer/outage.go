package viewer

import (
	"maps"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// outageKept is how long an outage is remembered after viewers were last told of it.
// Stock clients come back when the channel is announced again, which a relay does for as long.
const outageKept = 5 * time.Minute

// outages remembers where each unavailable track stopped. That ends its subscriptions, and
// soon the track itself, so nothing else can count the groups that its viewers go without.
type outages struct {
	mu     sync.Mutex
	tracks map[trackKey]outage
	swept  time.Time
}

type outage struct {
	last   media.Seq
	born   time.Time // of that group
	period time.Duration
	told   time.Time
}

// note takes the view of a track that has become unavailable. It may be one that returning viewers started, with no groups.
func (o *outages) note(key trackKey, v *view, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if now.Sub(o.swept) > outageKept {
		o.swept = now
		maps.DeleteFunc(o.tracks, func(_ trackKey, out outage) bool { return now.Sub(out.told) > outageKept })
	}
	out, known := o.tracks[key]
	if g := v.latest(); g != nil && v.period > 0 {
		out, known = outage{last: g.Seq, born: g.Born, period: v.period}, true
	}
	if out.told = now; known {
		if o.tracks == nil {
			o.tracks = map[trackKey]outage{}
		}
		o.tracks[key] = out
	}
}

// end returns how many groups were missed, if g is the first after an outage. It goes by
// time and not by numbers, since the sources may have come back with another count.
func (o *outages) end(key trackKey, g *media.Group, now time.Time) (missed uint64, ended bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	out, known := o.tracks[key]
	delete(o.tracks, key)
	if !known || now.Sub(out.told) > outageKept {
		return 0, false
	}
	if g.Seq == out.last+1 { // the source was only held up
		return 0, true
	}
	return uint64(max((g.Born.Sub(out.born)+out.period/2)/out.period-1, 0)), true
}
