package viewer

import (
	"slices"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/session/admit"
	"github.com/hitless/hitless/internal/session/fanout"
	"github.com/hitless/hitless/internal/session/send"
)

// A stock player that is told that a track is unavailable asks again only when the channel is announced anew.
// A channel stays announced while another of its tracks plays, or its source has yet to begin. So the
// announcement is renewed, for that player alone, when the track comes.

// lack is a track that a listener's viewer has been refused since its channel was last announced.
type lack struct {
	key fanout.Key
	// held keeps a track that has brought nothing yet. The core goes on watching any other by itself.
	held *fanout.Hold
}

// noteLack is for a viewer who is about to be told that a track which it holds is unavailable.
func (d *Directory) noteLack(v *Viewer, held fanout.Hold) {
	if v.await(held.Key); v.notices.Taken() {
		return
	}
	key, now := held.Key, held.Look()
	l := lack{key: key}
	if !now.Proven() {
		l.held = new(held.Again())
	}
	if !d.addLack(v, l) {
		l.release()
	} else if c := held.Look().Condition; c != now.Condition && c <= contract.CutOff {
		d.Resumed(key.Channel, key.Name) // it came back meanwhile
	}
}

// addLack reports whether one of the viewer's listeners has taken l.
func (d *Directory) addLack(v *Viewer, l lack) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, active := d.active[l.key.Channel]
	i := slices.IndexFunc(v.listeners, func(to *listener) bool { return to.sees(l.key.Channel) })
	if !active || i < 0 {
		return false
	}
	to := v.listeners[i]
	if len(to.lacks) >= admit.UsualRequests || slices.ContainsFunc(to.lacks, func(old lack) bool { return old.key == l.key }) {
		return false
	}
	to.lacks = append(to.lacks, l)
	return true
}

// endLack reports whether the viewer was refused a track, and has not asked for it again by itself.
func (l *listener) endLack(key fanout.Key) bool {
	return l.forgetLacks(func(other fanout.Key) bool { return other == key }) &&
		!slices.ContainsFunc(l.viewer.subscriptions(), func(s *send.Subscription) bool { return s.Track() == key })
}

// forgetLacks reports whether there were any that match. It needs Directory.mu.
func (l *listener) forgetLacks(match func(fanout.Key) bool) bool {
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
		l.held.Release()
	}
}
