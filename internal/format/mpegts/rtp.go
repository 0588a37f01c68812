package mpegts

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"time"
)

// The layout is in RFC 3550, and MPEG-TS's use of it in RFC 2250.
const (
	rtpFixed                   = 12
	rtpVersion                 = 2
	rtpPadding, rtpExtension   = 0x20, 0x10
	tsPayload, dynamicPayloads = 33, 96

	// reorderDepth is how many datagrams may overtake one before it counts as lost. They wait for it meanwhile.
	reorderDepth = 16
	// maxStep is how far the numbers can move without the sender having started afresh.
	maxStep = 2000
	// longestLate is for how long the network can bring nothing but datagrams whose numbers have passed.
	longestLate = time.Second
)

// rtpHeader returns the size of the header that b begins with, or 0 if that is no RTP which may carry MPEG-TS.
func rtpHeader(b []byte) int {
	if len(b) < rtpFixed || b[0]>>6 != rtpVersion || b[1]&0x7f != tsPayload && b[1]&0x7f < dynamicPayloads {
		return 0
	}
	size := rtpFixed + 4*int(b[0]&0x0f)
	if b[0]&rtpExtension != 0 && size+4 <= len(b) {
		size += 4 + 4*int(binary.BigEndian.Uint16(b[size+2:]))
	}
	return size
}

// joinedHeader is rtpHeader within a stream, where a long one is more likely to be noise.
func joinedHeader(b []byte) int {
	if size := rtpHeader(b); size < packetSize {
		return size
	}
	return 0
}

// rtp takes the headers off a feed's datagrams if they have them, and puts those in order.
type rtp struct {
	active bool
	source uint32
	next   uint16
	early  map[uint16][]byte

	contents  [2048]uint32 // a hash of each recent datagram, by its number; 0 if it has not come
	lateSince time.Time    // zero unless the latest datagram's number had passed
}

// unwrap takes a datagram, and passes on what is then ready with the number of datagrams lost before each; -1 if that is not known.
func (r *rtp) unwrap(b []byte, pass func(payload []byte, lost int) error) error {
	payload, ok := r.payload(b)
	switch {
	case !ok && r.active && !isPackets(b): // RTCP, or FEC
		return nil
	case !ok:
		r.active = false
		return pass(b, 0)
	}
	source, number := binary.BigEndian.Uint32(b[8:]), binary.BigEndian.Uint16(b[2:])
	ahead, content := int16(number-r.next), uint32(maphash.Bytes(seed, payload))|1
	switch {
	case !r.active || source != r.source || ahead > maxStep || ahead < -maxStep || ahead < 0 && r.restarted(number, content):
		*r = rtp{active: true, source: source, next: number + 1, early: map[uint16][]byte{}}
		*r.content(number) = content
		return pass(payload, -1)
	case ahead < 0: // it has come before, or been given up
		return nil
	}
	if *r.content(number), r.lateSince = content, (time.Time{}); ahead == 0 && len(r.early) == 0 {
		r.next++
		return pass(payload, 0)
	}
	r.early[number] = bytes.Clone(payload)
	for lost := 0; ; r.next++ {
		payload, ok := r.early[r.next]
		switch {
		case ok:
			delete(r.early, r.next)
			if err := pass(payload, lost); err != nil {
				return err
			}
			lost = 0
		case lost == 0 && len(r.early) <= reorderDepth:
			return nil
		default:
			lost++
			*r.content(r.next) = 0
		}
	}
}

func (r *rtp) content(number uint16) *uint32 { return &r.contents[int(number)%len(r.contents)] }

// restarted takes a datagram whose number has passed, and reports whether its sender has begun to number afresh.
func (r *rtp) restarted(number uint16, content uint32) bool {
	if r.lateSince.IsZero() {
		r.lateSince = time.Now()
	}
	before := *r.content(number)
	return before != 0 && before != content || time.Since(r.lateSince) > longestLate
}

// payload returns that of a datagram if it is RTP. Where datagrams cut packets in two, a bare one may begin like RTP by chance.
func (r *rtp) payload(b []byte) ([]byte, bool) {
	start, end := rtpHeader(b), len(b)
	if start > 0 && b[0]&rtpPadding != 0 {
		end -= int(b[end-1])
	}
	if start == 0 || start > end {
		return nil, false
	}
	return b[start:end], isPackets(b[start:end]) || r.active && binary.BigEndian.Uint32(b[8:]) == r.source && b[1]&0x7f == tsPayload
}

// isPackets reports whether b is whole packets of one size.
func isPackets(b []byte) bool {
	for _, layout := range [][2]int{{0, packetSize}, {0, packetSize + paritySize}, {stampSize, stampSize + packetSize}} {
		at, size := layout[0], layout[1]
		for at < len(b) && b[at] == syncByte {
			at += size
		}
		if len(b) > 0 && at-layout[0] == len(b) {
			return true
		}
	}
	return false
}
