package mpegts

import (
	"encoding/binary"
	"errors"
)

const (
	// maxStray is how many bytes may be left out before proof packets have come. Noise has a few by chance.
	maxStray, proof = 64 << 10, 64
	// A packet may come with a time of arrival, as in M2TS, or with the parity of DVB and ISDB.
	stampSize, paritySize = 4, 16
)

// ErrNotTS ends input in which no packets are found.
var ErrNotTS = errors.New("the input is not MPEG-TS in packets of 188, 192 or 204 bytes")

// framer finds the packets in a feed's bytes. It also steps over the RTP headers of datagrams that have been joined end to end.
type framer struct {
	rest []byte // that could not be told yet

	inStep bool // a packet has just ended,
	gap    int  // and this much lies before the next

	taken, stray int // packets and bytes, until there is proof

	skipped skipped // since the latest packet that was yielded

	number         uint16 // in the latest RTP header,
	numbered       bool   // if there has been one
	within, widest int    // packets since that header, and the most that one has had
}

// skipped is what lay between two packets.
type skipped struct {
	after int // the first one's PID
	row   int // packets that had followed one another up to it, or proof if more
	bytes int // that were no packets
	lost  int // packets that are flagged as damaged, so that not even their PID is sure, or whose RTP numbers are missing
}

func (s skipped) packets() int { return s.lost + (s.bytes+packetSize-1)/packetSize }

// push takes the next bytes, and yields each undamaged packet as soon as its last byte is in, unless it has to search for one.
func (f *framer) push(b []byte, yield func(*packet, skipped) error) error {
	if len(f.rest) > 0 {
		f.rest = append(f.rest, b...)
		b = f.rest
	}
	for f.stray < maxStray {
		p, n := f.next(b)
		if b = b[n:]; p != nil {
			if err := f.found(p, b, yield); err != nil {
				return err
			}
		} else if n == 0 {
			f.rest = append(f.rest[:0], b...)
			return nil
		}
	}
	return ErrNotTS
}

// found takes a packet, and the bytes after it that have come.
func (f *framer) found(p *packet, rest []byte, yield func(*packet, skipped) error) error {
	f.inStep, f.taken, f.within = true, min(f.taken+1, proof), f.within+1
	// A packet that no other follows has the end of another, from after a lost datagram. The programme table's checksum will tell.
	if torn := f.skipped.row == proof && !f.mayFollow(rest) && p.pid() != tablePID; torn || p.damaged() {
		f.skipped.lost, f.skipped.after = f.skipped.lost+1, paddingPID
		return nil
	}
	before := f.skipped
	if f.skipped = (skipped{after: p.pid(), row: 1}); before.bytes == 0 {
		f.skipped.row = min(before.row+1, proof)
	}
	return yield(p, before)
}

// mayFollow reports whether b can be what comes after a packet.
func (f *framer) mayFollow(b []byte) bool {
	return len(b) <= f.gap || b[f.gap] == syncByte || f.gap == 0 && (joinedHeader(b) > 0 || f.numbered && len(b) < packetSize)
}

// count takes the RTP header of a datagram that has been joined to the one before.
func (f *framer) count(header []byte) {
	number := binary.BigEndian.Uint16(header[2:])
	if f.widest = max(f.widest, f.within); f.numbered {
		f.skipped.lost += max(int(int16(number-f.number))-1, 0) * f.widest
	}
	f.number, f.numbered, f.within = number, true, 0
}

// lose says that bytes are missing here, so that no packet is made of two.
func (f *framer) lose() {
	f.skipped.after = paddingPID // the latest packet was whole
	f.inStep, f.rest = f.inStep && len(f.rest) == 0 && f.gap != paritySize, f.rest[:0]
}

// end reports whether a feed that has ended was MPEG-TS.
func (f *framer) end() error {
	if !f.inStep && f.taken < proof && (f.stray >= packetSize || f.taken == 0 && len(f.rest) > 0) {
		return ErrNotTS
	}
	return nil
}

// next returns the packet that b begins with, if any, and how many bytes it has used. That is 0 if it needs more.
func (f *framer) next(b []byte) (*packet, int) {
	if f.inStep {
		if len(b) < f.gap+packetSize {
			return nil, 0
		}
		at := f.gap + joinedHeader(b[f.gap:])
		switch {
		case len(b) < at+packetSize:
			return nil, 0
		case b[at] == syncByte:
			if at > f.gap {
				f.count(b[f.gap:])
			}
			return (*packet)(b[at:]), at + packetSize
		}
		f.inStep = false
	}
	if len(b) <= packetSize+paritySize {
		return nil, 0
	}
	if f.gap != stampSize && b[0] == syncByte && b[packetSize] == syncByte && b[packetSize+stampSize] == syncByte {
		// The first of the two may be a stamp's. Only a third packet tells.
		if len(b) <= 2*packetSize {
			return nil, 0
		}
		if b[2*packetSize] != syncByte {
			f.gap = stampSize
		}
	}
	if f.findGap(b) {
		return (*packet)(b), packetSize
	}
	if f.skipped.bytes++; f.taken < proof {
		f.stray++
	}
	return nil, 1
}

// findGap reports whether b begins with a packet. A sync byte may be chance, unless another packet follows.
func (f *framer) findGap(b []byte) bool {
	if b[0] != syncByte {
		return false
	}
	if at := packetSize + joinedHeader(b[packetSize:]); at > packetSize && at < len(b) && b[at] == syncByte {
		f.gap = 0
		return true
	}
	for _, gap := range []int{f.gap, 0, stampSize, paritySize} {
		if b[packetSize+gap] == syncByte && (gap != stampSize || !inStamp(b)) {
			f.gap = gap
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
