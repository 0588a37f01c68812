package viewer

import (
	"context"
	"maps"
	"sync"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
)

// audiences counts the sessions that watch each channel, or wait for it to return.
type audiences struct {
	mu       sync.Mutex
	watching map[string]int
	waiting  map[string]map[*Viewer]struct{} // they have no subscription to it
}

// Audiences returns those counts, by channel. Previews and bridges are left out.
func (h *Hub) Audiences() map[string]int {
	a := &h.directory.audiences
	a.mu.Lock()
	defer a.mu.Unlock()
	counts := maps.Clone(a.watching)
	for channel, viewers := range a.waiting {
		counts[channel] += len(viewers)
	}
	return counts
}

func (a *audiences) watch(channel string, change int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.watching[channel] += change; a.watching[channel] == 0 {
		delete(a.watching, channel)
	}
}

func (a *audiences) wait(channel string, v *Viewer, waits bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if waits && a.waiting[channel] == nil {
		a.waiting[channel] = map[*Viewer]struct{}{}
	}
	if waits {
		a.waiting[channel][v] = struct{}{}
	} else if delete(a.waiting[channel], v); len(a.waiting[channel]) == 0 {
		delete(a.waiting, channel)
	}
}

// returned ends all waiting for a channel. Those who still want it here subscribe again, and the rest play from another relay.
func (a *audiences) returned(channel string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.waiting, channel)
}

// count adds the viewer to a channel's audience just before it subscribes, or takes it off just
// after a subscription has ended. It does nothing while there is another. It needs v.mu.
func (v *Viewer) count(track fanout.Key, change int) {
	channel := track.Channel
	if !v.counts(track) || v.watches(channel) {
		return
	}
	a := &v.hub.directory.audiences
	if a.watch(channel, change); channel == v.awaits {
		a.wait(channel, v, change < 0)
	}
}

// counts reports whether a track makes its viewer one of the channel's. A player gets its bridge on a second session.
func (v *Viewer) counts(track fanout.Key) bool {
	_, _, bridge := media.CutBridge(track.Name)
	return v.Preview == "" && !bridge && !v.Unseen
}

// watches needs v.mu.
func (v *Viewer) watches(channel string) bool {
	for _, sub := range v.subs {
		if sub.Track().Channel == channel && v.counts(sub.Track()) {
			return true
		}
	}
	return false
}

// await notes that the viewer is being told that a channel is unavailable. It has no subscription until it asks again.
func (v *Viewer) await(track fanout.Key) {
	if !v.counts(track) {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	session := v.Session.Context()
	if v.stopAwaiting(); session.Err() != nil {
		return
	}
	v.awaits = track.Channel
	v.hub.directory.audiences.wait(v.awaits, v, !v.watches(v.awaits))
	v.firstAwait.Do(func() { context.AfterFunc(session, func() { v.await(fanout.Key{}) }) })
}

// stopAwaiting needs v.mu.
func (v *Viewer) stopAwaiting() {
	if v.awaits != "" {
		v.hub.directory.audiences.wait(v.awaits, v, false)
		v.awaits = ""
	}
}
