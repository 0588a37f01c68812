package state

import (
	"bytes"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/transport/quic/packet"
)

var framePool = sync.Pool{New: func() any { return new(packet.Frame) }}

// Receive takes a datagram, which it overwrites and does not keep.
func (c *Conn) Receive(now time.Duration, datagram []byte, from Route, mark packet.ECN) {
	if from == c.path.Route {
		c.path.received += len(datagram)
	} else if !c.mayMoveTo(from) {
		return
	}
	if c.end != nil {
		c.end.hear()
	}
	c.receivePackets(now, datagram, from, mark)
}

func (c *Conn) receivePackets(now time.Duration, datagram []byte, from Route, mark packet.ECN) {
	var id []byte
	for rest := datagram; len(rest) > 0 && c.end == nil; {
		h, ok := packet.Parse(rest, IDSize)
		if !ok || id != nil && !bytes.Equal(id, h.Destination) {
			return
		}
		id, rest = h.Destination, rest[len(h.Packet):]
		var s *space
		switch {
		case h.Type == packet.Short:
			s = &c.app
		case h.Type == packet.Handshake:
			s = c.space(Handshake)
		case h.Type == packet.Initial && len(datagram) >= packet.MinSize:
			s = c.space(Initial)
		}
		switch {
		case s == nil:
		case s.open != nil && (s.level != Application || c.shake == nil):
			if err := c.receivePacket(now, s, &h, from, mark); err != nil {
				c.Close(now, err)
			}
		case s.level != Initial:
			c.keepEarly(h.Packet, mark)
		}
	}
}

func (c *Conn) receivePacket(now time.Duration, s *space, h *packet.Header, from Route, mark packet.ECN) *Error {
	u, ok := s.open.Unmask(h, s.expected())
	var frames []byte
	if ok && s.level == Application {
		frames, ok = c.openShort(now, &u)
	} else if ok {
		frames, ok = s.open.Open(&u)
	}
	switch {
	case !ok:
		return c.onUnreadable()
	case u.Number < s.floor || u.Number < s.expected() && s.received.has(u.Number):
		return nil
	case u.UsesReservedBits() || len(frames) == 0:
		return fault(protocolViolation, "a malformed packet")
	}
	c.stats.Received++
	c.heardAt, c.askedAt = now, 0
	if s.level == Handshake && c.space(Initial).open != nil {
		// Only a client that has read the server's packets has these keys.
		c.path.proven, c.timeouts, *c.space(Initial) = true, 0, space{}
	}
	on := &c.path
	if from != on.Route {
		on = c.otherPath(h, from)
	}
	asks, moves, err := c.onFrames(now, s, frames, on, h.Destination)
	if moves && s.level == Application && u.Number >= s.expected() {
		c.prefer(on)
		on.reachedBy = [IDSize]byte(h.Destination)
	}
	s.note(now, u.Number, mark, asks)
	c.migrate()
	return err
}

func (c *Conn) onUnreadable() *Error {
	if c.keys.forgeries++; c.keys.forgeries > maxForgeries {
		return fault(aeadLimitReached, "too many forged packets")
	}
	return nil
}

// onFrames reports whether a packet asks for an acknowledgement, and whether it does more than probe a path.
func (c *Conn) onFrames(now time.Duration, s *space, frames []byte, on *path, to []byte) (asks, moves bool, err *Error) {
	f := framePool.Get().(*packet.Frame)
	defer framePool.Put(f)
	for len(frames) > 0 && err == nil {
		var ok bool
		if frames, ok = f.Parse(frames); !ok {
			return false, false, fault(frameEncodingError, "a malformed frame")
		}
		switch f.Type {
		case packet.Padding:
		case packet.Ack, packet.AckECN:
			moves, err = true, c.onAck(now, s, f)
		case packet.Ping:
			asks, moves = true, true
		case packet.Crypto:
			asks, err = true, c.onCrypto(s.level, f)
		case packet.TransportClose:
			err = &Error{Remote: true, Code: f.Code, Reason: string(f.Data)}
		default:
			if s.level != Application {
				return false, false, fault(protocolViolation, "a frame that has no place in a handshake")
			}
			moves = moves || f.Type != packet.PathChallenge && f.Type != packet.PathResponse && f.Type != packet.NewConnectionID
			asks, err = true, c.onFrame(f, on, to)
		}
	}
	return asks, moves, err
}

// onFrame takes a frame that only the Application level has. Datagrams, and a client's word that it is blocked, are only acknowledged.
func (c *Conn) onFrame(f *packet.Frame, on *path, to []byte) *Error {
	switch f.Type {
	case packet.Stream, packet.ResetStream, packet.ResetStreamAt, packet.StreamDataBlocked, packet.StopSending, packet.MaxStreamData:
		return c.onStreamFrame(f)
	case packet.MaxData:
		c.onMaxData(f.Offset)
	case packet.MaxStreamsBidi, packet.MaxStreamsUni:
		c.ours[f.Type-packet.MaxStreamsBidi].raise(f.Offset)
	case packet.NewConnectionID:
		return c.onNewID(f)
	case packet.RetireConnectionID:
		return c.onRetireID(f.Offset, to)
	case packet.PathChallenge:
		on.response, on.responseDue = [8]byte(f.Data), true
	case packet.PathResponse:
		c.onPathResponse([8]byte(f.Data))
	case packet.ApplicationClose:
		return &Error{Remote: true, Application: true, Code: f.Code, Reason: string(f.Data)}
	case packet.NewToken, packet.HandshakeDone:
		return fault(protocolViolation, "a frame that only a server may send")
	}
	return nil
}
