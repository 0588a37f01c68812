package bbr

// ambient is the loss that the sender does not cause: a radio's, or that of a download which heeds none.
// It is the share that is lost of packets sent well below the rate that gets through, which a line of its own would all pass.
type ambient struct {
	share    float64
	from, to int64 // the numbers of the latest such packets
}

const (
	// ambientMemory is about how many of those packets the share is taken over.
	ambientMemory = 48
	// mostAmbient bounds it, since each of a crowd of these senders takes the others' for ambient.
	mostAmbient = 0.2
)

func (a *ambient) sent(first, last int64) {
	if first > a.to+2 { // packets that need no acknowledgement have numbers too
		a.from = first
	}
	a.to = last + 1
}

func (a *ambient) arrived(first, packets int64) {
	for range min(first+packets, a.to) - max(first, a.from) {
		a.share -= a.share / ambientMemory
	}
}

func (a *ambient) lost(number int64) {
	if number >= a.from && number < a.to {
		a.share = min(a.share+(1-a.share)/ambientMemory, mostAmbient)
	}
}

// explains returns how many losses among so many packets may well be ambient.
func (a *ambient) explains(packets int) int { return int(2 * a.share * float64(packets)) }
