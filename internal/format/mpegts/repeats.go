package mpegts

import (
	"hash/maphash"
	"slices"
)

// remembered is how many of a PID's packets can be told when they come again: half a second at 3 Mbit/s.
const remembered = 1024

var seed = maphash.MakeSeed()

// repeats finds the packets of one PID that the network has delivered twice, as multicast does when its route changes.
type repeats struct {
	recent   []uint64 // hashes, oldest first
	expected []uint64 // those after the last repeat
	counter  byte     // of the latest that was no repeat
}

// has takes the PID's next packet with a payload, and reports whether it has come before.
// Packets can be alike by chance, so a run of repeats begins only with a time, or where the counter jumps.
func (r *repeats) has(p packet) bool {
	hash := maphash.Bytes(seed, p[:])
	if len(r.expected) > 0 && r.expected[0] == hash {
		r.expected = r.expected[1:]
		return true
	}
	if _, timed := p.decodeTime(); timed || !p.follows(r.counter) && !p.isFiller() {
		for i, old := range slices.Backward(r.recent) {
			if old == hash {
				r.expected = r.recent[i+1:]
				return true
			}
		}
	}
	r.recent, r.expected, r.counter = append(r.recent[max(len(r.recent)+1-remembered, 0):], hash), nil, p.counter()
	return false
}
