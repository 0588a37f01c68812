package fanout

import (
	"maps"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

const (
	// outageKept is how long an outage is remembered after viewers were last told of it.
	// Stock clients come back when the channel is announced again, which a relay does for as long.
	outageKept = 5 * time.Minute
	// returnTime is how soon after that announcement a viewer who waited for it has a group or a signal.
	returnTime = 10 * time.Second
)

// Outages remembers where each unavailable track stopped. That ends its subscriptions, and
// soon the track itself, so nothing else can count the groups that its viewers go without.
type Outages struct {
	mu       sync.Mutex
	channels map[string]map[string]*outage // by channel and track
	swept    time.Time
}

type outage struct {
	last    media.Seq
	born    time.Time // of that group
	period  time.Duration
	told    time.Time
	back    time.Time // when the channel was announced again, if that was after told
	counted uint64
}

// abandoned reports whether its viewers have gone.
func (out *outage) abandoned(now time.Time) bool {
	return now.Sub(out.told) > outageKept || !out.back.IsZero() && now.Sub(out.back) > returnTime
}

// count returns how many groups that began before some time are missing, and have not been counted yet.
func (out *outage) count(before time.Time) uint64 {
	earlier, missing := out.counted, uint64(max(before.Sub(out.born)/out.period, 0))
	out.counted = max(earlier, missing)
	return out.counted - earlier
}

// find returns a track's outage, if somebody may still be waiting for its end. The caller holds o.mu.
func (o *Outages) find(key Key, now time.Time) *outage {
	if out := o.channels[key.Channel][key.Name]; out != nil && !out.abandoned(now) {
		return out
	}
	return nil
}

// note takes the view of a track that has become unavailable. It may be one that returning viewers started, with no groups.
func (o *Outages) note(key Key, v *View, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if now.Sub(o.swept) > outageKept {
		o.swept = now
		maps.DeleteFunc(o.channels, func(_ string, tracks map[string]*outage) bool {
			maps.DeleteFunc(tracks, func(_ string, out *outage) bool { return out.abandoned(now) })
			return len(tracks) == 0
		})
	}
	g, known := v.Latest(), o.channels[key.Channel][key.Name]
	if g == nil || v.Period <= 0 || known != nil && known.born.Equal(g.Born) {
		return
	}
	if o.channels == nil {
		o.channels = map[string]map[string]*outage{}
	}
	if o.channels[key.Channel] == nil {
		o.channels[key.Channel] = map[string]*outage{}
	}
	o.channels[key.Channel][key.Name] = &outage{last: g.Seq, born: g.Born, period: v.Period, told: now}
}

// tell is for a viewer who is told that a track is unavailable. It returns how many more groups are past its budget.
func (o *Outages) tell(key Key, budget time.Duration, now time.Time) (missed uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	out := o.find(key, now)
	if out == nil {
		return 0
	}
	out.told, out.back = now, time.Time{}
	return out.count(now.Add(-max(budget, media.DefaultBudget)))
}

// Announced is for a channel that is announced as active.
func (o *Outages) Announced(channel string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, out := range o.channels[channel] {
		if out.back.IsZero() {
			out.back = time.Now()
		}
	}
}

// end returns how many more groups were missed, if g is the first after an outage. It goes by
// time and not by numbers, since the sources may have come back with another count.
func (o *Outages) end(key Key, g *media.Group, now time.Time) (missed uint64, ended bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	out := o.find(key, now)
	delete(o.channels[key.Channel], key.Name)
	if out == nil || g.Seq == out.last+1 { // the latter if the source was only held up
		return 0, out != nil
	}
	return out.count(g.Born.Add(-out.period / 2)), true
}
