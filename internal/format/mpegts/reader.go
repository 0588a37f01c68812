package mpegts

import (
	"bufio"
	"errors"
	"fmt"
	"io"
)

const (
	// maxStray is how many bytes may be left out before proof packets have come. Noise has a few by chance.
	maxStray, proof = 64 << 10, 64
	// A packet may come with a time of arrival, as in M2TS, or with the parity of DVB and ISDB.
	stampSize, paritySize = 4, 16
)

var errNotTS = errors.New("the input is not MPEG-TS in packets of 188, 192 or 204 bytes")

// reader finds the packets of a feed.
type reader struct {
	in         *bufio.Reader
	beforeWait func() error

	inStep bool // a packet has just ended,
	gap    int  // and this much lies before the next

	taken, stray int // packets and bytes, until there is proof
}

// next returns a packet as soon as its last byte is in, unless it has to search for one.
func (r *reader) next() (packet, error) {
	for r.stray < maxStray {
		size := packetSize + paritySize + 1
		if r.inStep {
			size = r.gap + packetSize
		}
		if r.in.Buffered() < size {
			if err := r.beforeWait(); err != nil {
				return packet{}, err
			}
		}
		b, err := r.in.Peek(size)
		switch {
		case errors.Is(err, io.EOF) && !r.inStep && r.taken < proof && r.stray >= packetSize:
			return packet{}, errNotTS
		case err != nil:
			return packet{}, fmt.Errorf("reading the feed: %w", err)
		case r.inStep && b[r.gap] == syncByte:
			return r.take(b[:size]), nil
		}
		if !r.inStep && r.gap != stampSize && b[packetSize] == syncByte && b[packetSize+stampSize] == syncByte {
			// The first of the two may be a stamp's. Only a third packet tells.
			if b, err = r.in.Peek(2*packetSize + 1); err == nil && b[0] == syncByte && b[2*packetSize] != syncByte {
				r.gap = stampSize
			}
		}
		if !r.inStep && r.findGap(b) {
			return r.take(b[:packetSize]), nil
		}
		if !r.inStep {
			_, _ = r.in.Discard(1)
			if r.taken < proof {
				r.stray++
			}
		}
		r.inStep = false
	}
	return packet{}, errNotTS
}

// findGap reports whether b begins with a packet. A sync byte may be chance, unless another packet follows.
func (r *reader) findGap(b []byte) bool {
	for _, gap := range []int{r.gap, 0, stampSize, paritySize} {
		if b[0] == syncByte && b[packetSize+gap] == syncByte && (gap != stampSize || !inStamp(b)) {
			r.gap = gap
			return true
		}
	}
	return false
}

// inStamp reports whether b begins at one of a stamp's two slow bytes, which can look like a sync byte for many packets.
// The real one then follows in both packets. Nearer than that, it could be a part of the PID.
func inStamp(b []byte) bool {
	next := b[packetSize+stampSize:]
	return b[stampSize] == syncByte && next[stampSize] == syncByte || b[stampSize-1] == syncByte && next[stampSize-1] == syncByte
}

// take consumes b, which ends with a packet.
func (r *reader) take(b []byte) packet {
	p := packet(b[len(b)-packetSize:])
	_, _ = r.in.Discard(len(b))
	r.inStep, r.taken = true, min(r.taken+1, proof)
	return p
}
