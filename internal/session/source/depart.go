package source

import "time"

// passOn is how long the relay takes to tell its peers that a source has left.
const passOn = 100 * time.Millisecond

// depart ends a life whose publisher has announced its end, and tells the publisher when it may hang up.
// Until then the end would be lost with this relay, and the publisher takes it to another.
func (l *life) depart() {
	s := l.session
	s.Departed(l.path, false)
	l.leave(true, true)
	time.AfterFunc(passOn, func() { s.Departed(l.path, true) })
}
