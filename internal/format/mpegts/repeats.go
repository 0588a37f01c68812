package mpegts

import "hash/maphash"

// remembered is how many of a PID's packets can be told when they come again: half a second at 3 Mbit/s.
const remembered = 1024

var seed = maphash.MakeSeed()

// repeats finds the packets of one PID that the network has delivered twice, as multicast does when its route changes.
type repeats struct {
	recent   [remembered]mark // a ring, of the packets that were no repeats
	count    int              // of those so far
	expected int              // which of them comes next if repeats go on, or 0
	filler   bool             // the latest of them was
}

type mark struct {
	content uint64 // a hash
	counter byte
}

func (r *repeats) at(n int) mark { return r.recent[n%remembered] }

// has takes the PID's next packet with a payload, and reports whether it has come before.
func (r *repeats) has(p *packet) bool {
	m := mark{maphash.Bytes(seed, p[headerSize:]) ^ uint64(p[1])<<8 ^ uint64(p[3]&^counterMask), p.counter()}
	if 0 < r.expected && r.expected < r.count && r.at(r.expected) == m {
		r.expected++
		return true
	}
	if r.count > 0 && r.mayBeginRun(p, m) {
		for n := r.count - 1; n >= max(0, r.count-remembered); n-- {
			if r.at(n) == m {
				r.expected = n + 1
				return true
			}
		}
	}
	r.recent[r.count%remembered] = m
	r.count, r.expected, r.filler = r.count+1, 0, p.isFiller()
	return false
}

// mayBeginRun reports whether p is a repeat if it equals an earlier packet. After a loss, the rest of a picture
// may do so by chance. Leaving that out could bring the loss to a multiple of 16 packets, which the counter hides.
func (r *repeats) mayBeginRun(p *packet, m mark) bool {
	last := r.at(r.count - 1)
	if p.dated() || p.follows(last.counter) || p.isFiller() {
		return p.dated()
	}
	still := !r.filler && r.times(last.content) > 1 // as the keyframes of a still picture are
	return r.times(m.content) == 1 && (p.startsPES() || !still)
}

// times returns how many recent packets have had some content.
func (r *repeats) times(content uint64) (n int) {
	for _, m := range r.recent[:min(r.count, remembered)] {
		if m.content == content {
			n++
		}
	}
	return n
}
