package viewer

import (
	"slices"

	"github.com/hitless/hitless/internal/core/port"
)

// A stock player that is told that a track is unavailable asks again only when the channel is announced anew.
// A channel stays announced while another of its tracks plays, or its source has yet to begin. So the
// announcement is renewed, for that player alone, when the track comes.

// lack is a track that a listener's viewer has been refused since its channel was last announced.
type lack struct {
	key trackKey
	// held keeps a track that has brought nothing yet. The core goes on watching any other by itself.
	held *hold
}

// noteLack is for a viewer who is about to be told that a track which it holds is unavailable.
func (d *Directory) noteLack(v *Viewer, held hold) {
	if v.notices.Load() != nil {
		return
	}
	key, now := held.key, held.look()
	l := lack{key: key}
	if !now.proven() {
		l.held = new(held.again())
	}
	if !d.addLack(v, l) {
		l.release()
	} else if c := held.look().condition; c != now.condition && c <= port.CutOff {
		d.Resumed(key.channel, key.name) // it came back meanwhile
	}
}

// addLack reports whether one of the viewer's listeners has taken l.
func (d *Directory) addLack(v *Viewer, l lack) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, active := d.active[l.key.channel]
	i := slices.IndexFunc(v.listeners, func(to *listener) bool { return to.sees(l.key.channel) })
	if !active || i < 0 {
		return false
	}
	to := v.listeners[i]
	if len(to.lacks) >= usualRequests || slices.ContainsFunc(to.lacks, func(old lack) bool { return old.key == l.key }) {
		return false
	}
	to.lacks = append(to.lacks, l)
	return true
}

// endLack reports whether the viewer was refused a track, and has not asked for it again by itself.
func (l *listener) endLack(key trackKey) bool {
	return l.forgetLacks(func(other trackKey) bool { return other == key }) &&
		!slices.ContainsFunc(l.viewer.subscriptions(), func(s *subscription) bool { return s.track.key == key })
}

// forgetLacks reports whether there were any that match. It needs Directory.mu.
func (l *listener) forgetLacks(match func(trackKey) bool) bool {
	before := len(l.lacks)
	l.lacks = slices.DeleteFunc(l.lacks, func(old lack) bool {
		if !match(old.key) {
			return false
		}
		go old.release() // Hub.mu is taken before Directory.mu
		return true
	})
	return len(l.lacks) < before
}

func (l lack) release() {
	if l.held != nil {
		l.held.release()
	}
}
