package send

import (
	"maps"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/session/fanout"
)

// A joiner starts at the newest group. But one who was waiting for a track, such as captions, must not miss
// the start of a burst, and its wait can span several requests: stock clients subscribe only once they
// have the track's info, which comes with its first group, and any client asks again after `unavailable`.

// sameWait is how soon after one request another goes on with its wait.
const sameWait = 2 * time.Second

// waits remembers since when a session has wanted the tracks that it is about to ask for again.
type waits struct {
	mu     sync.Mutex
	first  time.Time // its first request for a track
	tracks map[fanout.Key]wait
	// The channel that it was last told is unavailable, and when.
	dark   string
	darkAt time.Time
}

type wait struct{ since, paused time.Time }

// PauseWait notes that a request has ended without a group.
func (v *Peer) PauseWait(key fanout.Key, since time.Time) {
	w, now := &v.waits, time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.tracks == nil {
		w.tracks = map[fanout.Key]wait{}
	}
	maps.DeleteFunc(w.tracks, func(_ fanout.Key, old wait) bool { return now.Sub(old.paused) > sameWait })
	w.tracks[key] = wait{since, now}
}

// ResumeWait returns since when the session has wanted a track that it asks for now.
func (v *Peer) ResumeWait(key fanout.Key) time.Time {
	w, now := &v.waits, time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.first.IsZero() {
		w.first = now
	}
	switch last, ok := w.tracks[key]; {
	case ok && now.Sub(last.paused) <= sameWait:
		return last.since
	case now.Sub(w.first) > sameWait:
		return now
	case v.Mover: // it waited at another relay, which may have failed that long ago
		return now.Add(-max(room.ResumeWithin, v.Waited))
	case v.Waited > 0:
		return v.Began.Add(-v.Waited)
	}
	return now
}

// noteDark follows the signal that a channel is unavailable.
func (v *Peer) noteDark(channel string) {
	w := &v.waits
	w.mu.Lock()
	defer w.mu.Unlock()
	w.dark, w.darkAt = channel, time.Now()
}

// knowsDark reports whether the session has just had that signal.
func (v *Peer) knowsDark(channel string) bool {
	w := &v.waits
	w.mu.Lock()
	defer w.mu.Unlock()
	const lately = 10 * time.Second // a library asks again at once, and once more when it has told its application
	return w.dark == channel && time.Since(w.darkAt) <= lately
}

// endWait follows a track's first group.
func (v *Peer) endWait(key fanout.Key) {
	w := &v.waits
	w.mu.Lock()
	defer w.mu.Unlock()
	if delete(w.tracks, key); len(w.tracks) == 0 {
		w.tracks = nil
	}
}
