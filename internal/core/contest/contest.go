// Package contest keeps two senders with one name from cutting each other off for ever.
//
// A newcomer takes a name at once, since it is most likely the same encoder, or its replacement. But if the last
// holder was still on the air, the name is contested for a while, and then stays with a holder that goes on sending.
// Relays and ingests both go by this. The package is a pure state machine.
package contest

import (
	"errors"
	"maps"
	"time"
)

const (
	// A name is contested for so long after a sender on the air has lost it, and after one has been refused it.
	afterOusting, afterRefusal = 2 * time.Minute, 10 * time.Minute
	// inFlight is how long what a sender wrote just before it connected again may go on arriving.
	inFlight = 500 * time.Millisecond
	// startsWithin is how long a sender may take from connecting to its first media.
	startsWithin = 10 * time.Second
)

// ErrShared refuses the newcomer.
var ErrShared = errors.New("two senders share this source's name, and the other is on the air; give each its own name, or stop the other")

// Holder is the connection that has a name.
type Holder struct {
	Connected time.Time
	Heard     time.Time // its latest media, or the zero time
	Stopped   bool      // that was too long ago
}

func (h Holder) onAir(now time.Time) bool {
	if h.Heard.IsZero() {
		return now.Sub(h.Connected) < startsWithin
	}
	return !h.Stopped
}

// Verdict is what becomes of a newcomer.
type Verdict uint8

// The verdicts.
const (
	Admit  Verdict = iota
	Wait           // the holder may be the newcomer's own dead connection, or may be about to start
	Refuse         // the holder has been sending since the newcomer came
)

// Names has the contested names. Its zero value is ready for use.
type Names[K comparable] struct {
	until  map[K]time.Time
	tidied time.Time
}

// Judge decides on a newcomer, which came at some time.
func (n *Names[K]) Judge(now time.Time, name K, h Holder, came time.Time) Verdict {
	switch {
	case !now.Before(n.until[name]) || !h.onAir(now):
		return Admit
	case h.Heard.Sub(came) > inFlight:
		return Refuse
	}
	return Wait
}

// Replaced notes that a newcomer has taken a holder's place.
func (n *Names[K]) Replaced(now time.Time, name K, h Holder) {
	if h.onAir(now) {
		n.extend(now, name, afterOusting)
	}
}

// Refused notes that a newcomer has been turned away.
func (n *Names[K]) Refused(now time.Time, name K) { n.extend(now, name, afterRefusal) }

func (n *Names[K]) extend(now time.Time, name K, by time.Duration) {
	if n.until == nil {
		n.until = map[K]time.Time{}
	}
	if now.Sub(n.tidied) > afterOusting {
		n.tidied = now
		maps.DeleteFunc(n.until, func(_ K, until time.Time) bool { return until.Before(now) })
	}
	if until := now.Add(by); until.After(n.until[name]) {
		n.until[name] = until
	}
}
