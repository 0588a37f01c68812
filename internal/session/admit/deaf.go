package admit

import "sync/atomic"

// deafness notices that most handshakes never end, as when packets wait for seconds on their way in. Such a relay soon
// has few viewers and no late turns, so it would look like the best of its site, and draw the dials that keep it deaf.
//
// Anybody can abandon handshakes, so it only stops the relay being recommended. Nobody is refused for it.
type deafness struct {
	begun, ended atomic.Int64 // since the last tick

	recentBegun, recentEnded float64
}

// tick is called at each tick of the site, and reports whether the relay seems deaf.
func (d *deafness) tick() bool {
	const kept, telling = 7.0 / 8, 50
	d.recentBegun = kept*d.recentBegun + float64(d.begun.Swap(0))
	d.recentEnded = kept*d.recentEnded + float64(d.ended.Swap(0))
	return d.recentBegun > telling && d.recentEnded < d.recentBegun/3
}
