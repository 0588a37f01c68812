package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"slices"

	"github.com/quic-go/quic-go"
	"golang.org/x/net/ipv4"
)

// quic-go builds a whole connection before it shows a hello, so a refusal there takes 150 µs or more, and a crowd
// that a full relay refuses would take the time of those who are watching. So a newcomer also shows its purpose by the
// size of its first packet, and is refused as that is read, by the one answer that needs no keys: Version Negotiation.

const (
	// joinPacket is that size. QUIC's implementations pad to 1,200, 1,220, 1,230, 1,232, 1,250, 1,252, 1,280 or more.
	joinPacket = 1277
	// busyVersion is the only one that the refusal offers. It is among those reserved never to be spoken (RFC 9000, section 15).
	busyVersion quic.Version = 0xba5aba5a
	// These bits of its first byte mark an Initial packet of version 1.
	packetType, initialPacket = 0xf0, 0xc0
)

func refusedEarly(err error) bool {
	e, ok := errors.AsType[*quic.VersionNegotiationError](err)
	return ok && slices.Contains(e.Theirs, busyVersion)
}

// newcomersIDs returns the connection IDs of a packet with which a newcomer begins, each after its length.
func (c connectionIDs) newcomersIDs(p []byte) (destination, source []byte, ok bool) {
	const versionEnd = 5
	if len(p) != joinPacket || p[0]&packetType != initialPacket || quic.Version(binary.BigEndian.Uint32(p[1:])) != quic.Version1 {
		return nil, nil, false
	}
	rest := p[versionEnd:] // longer than any two IDs
	destination, rest = rest[:1+int(rest[0])], rest[1+int(rest[0]):]
	source, rest = rest[:1+int(rest[0])], rest[1+int(rest[0]):]
	// One that has had an answer, which gave it an ID or a token, would ignore this one.
	answered := len(destination) == 1+idSize && bytes.HasPrefix(destination[1:], c.mark[:]) || rest[0] != 0
	return destination, source, !answered
}

// refuseNewcomer reports whether packet p of m was a newcomer's, and has been answered with a refusal.
func (r *resetter) refuseNewcomer(p []byte, m *ipv4.Message) bool {
	destination, source, ok := r.newcomersIDs(p)
	if !ok || r.turnAway == nil || !r.turnAway() {
		return false
	}
	refusal := binary.BigEndian.AppendUint32(slices.Concat([]byte{initialPacket, 0, 0, 0, 0}, source, destination), uint32(busyVersion))
	_, _, _ = r.WriteMsgUDP(refusal, replySource(m.OOB[:m.NN]), m.Addr.(*net.UDPAddr))
	return true
}
