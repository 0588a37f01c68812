package state

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/transport/bbr"
	"github.com/hitless/hitless/internal/transport/quic/packet"
)

const (
	// handshakeLimit bounds a handshake, and half of it any silence during one.
	handshakeLimit = 10 * time.Second
	// maxCrypto is how much of TLS a client may send at one level. A hello with a post-quantum key and a ticket has 2 KB.
	maxCrypto = 16 << 10
	// maxEarly is how many packets may wait for their keys.
	maxEarly = 12
	// leastIdle is the shortest idle timeout that a client can ask for, or it could order keep-alives at any rate.
	leastIdle = 5 * time.Second
)

// Arrival is what a server knows of a client from its first packet.
type Arrival struct {
	From Route
	// The IDs in the packet's header.
	Destination, Source packet.ID
	// BeforeRetry is the Destination that drew a Retry, if the packet has that Retry's token.
	BeforeRetry packet.ID
	// Size is the datagram's.
	Size int
}

// handshake is what a connection needs only until that is complete.
type handshake struct {
	Arrival
	began  time.Duration
	spaces [Application]space
	in     [Application]incoming
	out    [Application]outgoing
	early  []earlyPacket
	busy   bool // TLS has messages that it has not answered
}

type earlyPacket struct {
	bytes []byte
	mark  packet.ECN
}

// New returns a connection that has yet to Receive its first packet.
func New(now time.Duration, host Host, a Arrival, limits Limits) *Conn {
	c := &Conn{host: host, shake: &handshake{Arrival: a, began: now}, peer: packet.DefaultParameters()}
	for level := range Application + 1 {
		*c.space(level) = space{level: level, acked: -1}
	}
	first := c.space(Initial)
	first.open, first.seal = packet.InitialKeys(a.Destination.Bytes())
	c.path = path{Route: a.From, proven: a.BeforeRetry != packet.ID{}, id: peerID{id: a.Source}}
	c.mtu.size = min(a.Size, safeSize)
	c.rtt, c.reordering = newRTT(), leastReordering
	c.setLimits(limits)
	c.issueID().due = false // the header carries it
	c.planSkip()
	return c
}

// Established reports whether the handshake is complete.
func (c *Conn) Established() bool { return c.shake == nil }

// waitsForTLS reports that nothing is to be sent. An acknowledgement would have a client that waits for its turn probe at the pace of the round trip.
func (c *Conn) waitsForTLS() bool { return c.shake != nil && c.shake.busy }

// ForTLS returns whole messages for TLS, if there are any. There are no more until TLSIsDone.
func (c *Conn) ForTLS() (Level, []byte) {
	if c.shake == nil || c.shake.busy || c.end != nil {
		return 0, nil
	}
	for level := range Application {
		in := &c.shake.in[level]
		if n := packet.WholeMessages(in.ready()); n > 0 {
			messages := slices.Clone(in.ready()[:n])
			in.skip(n)
			c.shake.busy = true
			return level, messages
		}
	}
	return 0, nil
}

// FromTLS takes bytes to send, and keeps them.
func (c *Conn) FromTLS(level Level, data []byte) { c.crypto(level).write(data) }

func (c *Conn) crypto(level Level) *outgoing {
	if level == Application {
		return &c.keys.ticket
	}
	return &c.shake.out[level]
}

// SetOpenKeys takes the keys of the client's packets.
func (c *Conn) SetOpenKeys(level Level, k *packet.Keys) {
	if c.space(level).open = k; level == Application {
		c.keys.next = k.Next()
	}
}

// SetSealKeys takes the keys of the server's packets. With those of Application, streams can be opened.
func (c *Conn) SetSealKeys(level Level, k *packet.Keys) {
	if c.space(level).seal = k; level == Application {
		c.issueIDs() // a client that changes to one at once can then say so with its first request
	}
}

// Parameters returns the server's transport parameters. The client is sent a packet whenever it has been silent for keepAlive.
func (c *Conn) Parameters(idle, keepAlive, maxAckDelay time.Duration) []byte {
	c.idle, c.keepAlive = idle, keepAlive
	id := c.ids.own[0].id
	p := packet.ServerParameters{
		OriginalID: c.shake.Destination, SourceID: packet.IDOf(id[:]), ResetToken: c.host.ResetToken(id),
		Idle: idle, MaxAckDelay: maxAckDelay, MaxSize: MaxSize, IDLimit: maxPeerIDs,
		MaxData: c.window.size, StreamData: c.streamWindow, BidiStreams: c.theirs[bidi].size, UniStreams: c.theirs[uni].size,
	}
	if c.shake.BeforeRetry != (packet.ID{}) {
		p.OriginalID, p.RetryID = c.shake.BeforeRetry, c.shake.Destination
	}
	return p.Append(make([]byte, 0, 160))
}

// SetPeerParameters takes the client's transport parameters.
func (c *Conn) SetPeerParameters(now time.Duration, b []byte) {
	p, ok := packet.ParseParameters(b)
	if !ok || p.SourceID != c.shake.Source {
		c.Close(now, fault(transportParameterError, "bad transport parameters"))
		return
	}
	if c.peer = p; p.Idle > 0 {
		c.idle = min(c.idle, max(p.Idle, leastIdle))
	}
	c.keepAlive = min(c.keepAlive, c.idle/2)
	c.mtu.size = int(min(int64(c.mtu.size), p.MaxSize))
	c.credit.limit, c.ours[bidi].limit, c.ours[uni].limit = p.MaxData, p.BidiStreams, p.UniStreams
}

// TLSIsDone says that TLS has answered all that it was given, and whether that has completed the handshake.
func (c *Conn) TLSIsDone(now time.Duration, complete bool) {
	early := c.shake.early
	if c.shake.busy, c.shake.early = false, nil; complete {
		c.shake, c.timeouts, c.leastWait, c.sender = nil, 0, 0, bbr.New(c.rtt.least)
		c.due |= handshakeDoneDue
	}
	for _, p := range early {
		c.receivePackets(now, p.bytes, c.path.Route, p.mark)
	}
}

func (c *Conn) keepEarly(p []byte, mark packet.ECN) {
	if len(c.shake.early) < maxEarly {
		c.shake.early = append(c.shake.early, earlyPacket{slices.Clone(p), mark})
	}
}

func (c *Conn) onCrypto(level Level, f *packet.Frame) *Error {
	const unexpectedMessage = 10
	if level == Application {
		return fault(CryptoError+unexpectedMessage, "a TLS message after the handshake")
	}
	if f.Offset+int64(len(f.Data)) > maxCrypto || !c.shake.in[level].put(f.Offset, f.Data) {
		return fault(cryptoBufferExceeded, "too much of a handshake")
	}
	return nil
}

// sendHandshake returns one datagram, with a packet of each level that has something to say.
func (c *Conn) sendHandshake(now time.Duration, b []byte) []byte {
	// leastRoom holds a header, a tag and an acknowledgement, but for its spans.
	const leastRoom = 144
	size := min(c.mtu.size, c.path.allowance())
	if size < packet.MinSize {
		return b
	}
	var drafts [3]draft
	n, padded := 0, false
	for _, s := range c.spaces() {
		if s == nil || size-len(b) < leastRoom+16*len(s.received) {
			continue
		}
		d := &drafts[n]
		c.begin(d, now, s, b[len(b):], size-len(b), &c.path)
		early := s.level == Application && (c.queue.first != nil || n > 0 && c.due&idsDue != 0)
		if _, length := c.crypto(s.level).next(1); length == 0 && !passed(s.ackAt, now) && !early {
			continue
		}
		if s.news {
			d.b = s.appendAck(d.b, now)
		}
		if c.appendCrypto(d); early {
			c.appendFrames(d)
		}
		if !d.empty() {
			b, padded = b[:len(b)+len(d.b)+packet.TagSize], padded || s.level == Initial && d.asks
			n++
		}
	}
	if padded && len(b) < packet.MinSize {
		last := &drafts[n-1]
		last.pad(len(last.b) + packet.MinSize - len(b))
		b = b[:packet.MinSize]
	}
	for i := range n {
		c.finish(&drafts[i])
	}
	return b
}

func (c *Conn) appendCrypto(d *draft) {
	const overhead = 1 + 4 + 2
	for out := c.crypto(d.space.level); d.room() > overhead; {
		offset, length := out.next(MaxSize)
		if length = min(length, int64(d.room()-overhead)); length == 0 {
			return
		}
		d.b = out.take(packet.Append(d.b, packet.Crypto, offset, length), offset, length)
		d.record(record{kind: packet.Crypto, offset: offset, length: uint16(length)})
	}
}
