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
	recent   []mark         // oldest first
	expected []mark         // those after the last repeat
	contents map[uint64]int // how often each is in recent
	counter  byte           // of the latest that was no repeat
	still    bool           // that one was like an earlier one, as the keyframes of a still picture are
}

type mark struct {
	content uint64 // a hash
	counter byte
}

// has takes the PID's next packet with a payload, and reports whether it has come before.
func (r *repeats) has(p *packet) bool {
	content := *p
	content[3] &^= counterMask
	m := mark{maphash.Bytes(seed, content[:]), p.counter()}
	if len(r.expected) > 0 && r.expected[0] == m {
		r.expected = r.expected[1:]
		return true
	}
	if r.mayBeginRun(p, m) {
		for i, old := range slices.Backward(r.recent) {
			if old == m {
				r.expected = r.recent[i+1:]
				return true
			}
		}
	}
	r.expected, r.counter, r.still = nil, p.counter(), r.contents[m.content] > 0 && !p.isFiller()
	r.remember(m)
	return false
}

// mayBeginRun reports whether p is a repeat if it equals an earlier packet. After a loss, the rest of a picture
// may do so by chance. Leaving that out could bring the loss to a multiple of 16 packets, which the counter hides.
func (r *repeats) mayBeginRun(p *packet, m mark) bool {
	return p.dated() || !p.follows(r.counter) && !p.isFiller() && r.contents[m.content] == 1 && (p.startsPES() || !r.still)
}

func (r *repeats) remember(m mark) {
	if len(r.recent) == remembered {
		oldest := r.recent[0].content
		if r.contents[oldest]--; r.contents[oldest] == 0 {
			delete(r.contents, oldest)
		}
		r.recent = r.recent[1:]
	}
	r.recent = append(r.recent, m)
	r.contents[m.content]++
}
