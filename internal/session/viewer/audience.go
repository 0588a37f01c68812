package viewer

import (
	"context"
	"maps"
	"sync"
)

// audiences counts the sessions that watch each channel, or wait for it to return.
type audiences struct {
	mu     sync.Mutex
	counts map[string]int
}

// Audiences returns those counts, by channel. Previews are left out.
func (h *Hub) Audiences() map[string]int {
	h.audiences.mu.Lock()
	defer h.audiences.mu.Unlock()
	return maps.Clone(h.audiences.counts)
}

// count adds the viewer to a channel's audience just before it gains a tie to it, or takes it
// off just after it loses one. It does nothing while there is another tie. It needs v.mu.
func (v *Viewer) count(channel string, change int) {
	if channel == "" || channel == v.awaits || v.Preview != "" {
		return
	}
	for _, sub := range v.subs {
		if sub.Track().Channel == channel {
			return
		}
	}
	a := &v.hub.audiences
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.counts == nil {
		a.counts = map[string]int{}
	}
	if a.counts[channel] += change; a.counts[channel] == 0 {
		delete(a.counts, channel)
	}
}

// await notes that the viewer is being told that a channel is unavailable. It has no subscription until it asks again.
func (v *Viewer) await(channel string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	session := v.Session.Context()
	if v.stopAwaiting(); session.Err() != nil {
		return
	}
	v.count(channel, 1)
	v.awaits = channel
	v.firstAwait.Do(func() { context.AfterFunc(session, func() { v.await("") }) })
}

// stopAwaiting needs v.mu.
func (v *Viewer) stopAwaiting() {
	channel := v.awaits
	v.awaits = ""
	v.count(channel, -1)
}
