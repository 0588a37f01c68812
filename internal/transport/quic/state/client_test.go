package state

import (
	"crypto/tls"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/transport/quic/packet"
)

const ms = time.Millisecond

var (
	home      = Route{Remote: netip.MustParseAddrPort("192.0.2.1:1")}
	otherPort = Route{Remote: netip.MustParseAddrPort("192.0.2.1:2")}
	elsewhere = Route{Remote: netip.MustParseAddrPort("[2001:db8::1]:1")}

	testLimits = Limits{Data: 64 << 10, StreamData: 48 << 10, BidiStreams: 8, UniStreams: 8}
)

// client plays the other end of a Conn, and its owner. It stands in for TLS with keys that both know.
// It fails the test if the connection ever breaks the threefold limit, sends a bad packet, or would have its owner spin.
type client struct {
	testing.TB
	rand.Source
	conn *Conn
	now  time.Duration

	from       Route
	mark       packet.ECN
	to         []byte
	ids        map[[IDSize]byte]bool
	seal, open [3]*packet.Keys
	sealPhase  byte
	openPhase  byte
	next       [3]int64
	got        [3]spans
	marks      [4]int64
	gave, took map[Route]int
	answered   map[Route]bool // the client has shown that it can read there
	heard      []heard
	crowded    bool  // probes are denied
	splits     bool  // see AllowJumbo
	apart      int64 // each stream's pattern is shifted by its ID times this
	// carries says whether a datagram arrives, and may change its mark.
	carries func(size int, mark *packet.ECN) bool
	buffer  [BatchSize]byte
}

// heard is a frame that has come to the client.
type heard struct {
	packet.Frame
	number int64
	size   int // of its datagram
	at     Route
	id     string
}

func (c *client) NewID() (id [IDSize]byte) {
	for i := range id {
		id[i] = byte(c.Uint64())
	}
	c.ids[id] = true
	return id
}

func (*client) ProbeHelped()                              {}
func (c *client) MayProbe(bool) bool                      { return !c.crowded }
func (c *client) RetireID(id [IDSize]byte)                { delete(c.ids, id) }
func (*client) ResetToken([IDSize]byte) packet.ResetToken { return packet.ResetToken{} }

func testKeys(level Level, side byte) *packet.Keys {
	return packet.NewKeys(tls.TLS_AES_128_GCM_SHA256, append(make([]byte, 30), byte(level), side))
}

func frame(numbers ...int64) []byte { return packet.Append(nil, numbers...) }

func cryptoFrame(offset int64, data string) []byte {
	return append(frame(packet.Crypto, offset, int64(len(data))), data...)
}

// pattern is what every stream has at these offsets.
func pattern(offset, length int64) []byte {
	b := make([]byte, length)
	for i := range b {
		b[i] = byte((offset + int64(i)) % 251)
	}
	return b
}

func streamFrame(id, offset, length, fin int64) []byte {
	return append(frame(packet.Stream|packet.WithOffset|packet.WithLength|fin, id, offset, length), pattern(offset, length)...)
}

func newIDFrame(sequence, floor int64) []byte {
	return append(frame(packet.NewConnectionID, sequence, floor, 1, sequence), pattern(sequence, 16)...)
}

const message = "\x01\x00\x00\x02hi"

func arrive(t testing.TB) *client {
	c := &client{
		TB: t, Source: rand.NewPCG(1, 2), now: time.Second, from: home, to: []byte("firstID!"),
		ids: map[[IDSize]byte]bool{}, gave: map[Route]int{}, took: map[Route]int{}, answered: map[Route]bool{},
		carries: func(int, *packet.ECN) bool { return true },
	}
	c.seal[Initial], c.open[Initial] = packet.InitialKeys(c.to)
	for _, level := range []Level{Handshake, Application} {
		c.seal[level], c.open[level] = testKeys(level, 'c'), testKeys(level, 's')
	}
	c.conn = New(c.now, c, Arrival{From: home, Destination: packet.IDOf(c.to), Source: packet.IDOf([]byte("me")), Size: 1250}, testLimits)
	return c
}

// greet sends a hello, which is answered with a certificate of some size.
func (c *client) greet(certificate int64) {
	c.sendAt(Initial, cryptoFrame(0, message))
	c.conn.ForTLS()
	c.conn.Parameters(30*time.Second, 10*time.Second, 0)
	const id, data, streamData, streams = "\x0f\x02me\x0e\x01\x04\x1d\x00", "\x04\x04\x84\x00\x00\x00", "\x05\x02\x50\x00\x06\x02\x50\x00\x07\x04\x82\x00\x00\x00", "\x08\x01\x20\x09\x02\x50\x00"
	c.conn.SetPeerParameters(c.now, []byte(id+data+streamData+streams))
	c.conn.FromTLS(Initial, pattern(0, 100))
	c.conn.FromTLS(Handshake, pattern(0, certificate))
	c.conn.SetOpenKeys(Handshake, testKeys(Handshake, 'c'))
	c.conn.SetSealKeys(Handshake, testKeys(Handshake, 's'))
	c.conn.SetSealKeys(Application, testKeys(Application, 's'))
	c.conn.TLSIsDone(c.now, false)
	c.listen()
}

// connect returns a client whose handshake is complete, on a path with a round trip of 20 ms.
func connect(t testing.TB) *client {
	c := arrive(t)
	c.greet(500)
	c.wait(20 * ms)
	c.sendAt(Handshake, c.ackFrame(Handshake), cryptoFrame(0, message))
	c.conn.ForTLS()
	c.conn.SetOpenKeys(Application, testKeys(Application, 'c'))
	c.conn.TLSIsDone(c.now, true)
	c.roundTrip()
	c.heard = nil
	return c
}

func (c *client) datagram(level Level, frames ...[]byte) []byte {
	payload := slices.Concat(frames...)
	header := make([]byte, 0, len(payload)+MaxSize)
	switch level {
	case Initial:
		header, payload = packet.AppendLong(header, packet.Initial, c.to, []byte("me")), append(payload, make([]byte, packet.MinSize)...)
	case Handshake:
		header, c.answered[c.from] = packet.AppendLong(header, packet.Handshake, c.to, []byte("me")), true
	case Application:
		header = packet.AppendShort(header, c.to, c.sealPhase)
	}
	number := c.next[level]
	c.next[level]++
	numbered := packet.AppendNumber(header, number, 0)
	return c.seal[level].Seal(append(numbered, payload...), len(header), len(numbered), number)
}

func (c *client) deliver(datagram []byte) {
	c.gave[c.from] += len(datagram)
	c.conn.Receive(c.now, slices.Clone(datagram), c.from, c.mark)
	c.listen()
}

func (c *client) sendAt(level Level, frames ...[]byte) { c.deliver(c.datagram(level, frames...)) }
func (c *client) send(frames ...[]byte)                { c.sendAt(Application, frames...) }

func (c *client) ackFrame(level Level) []byte {
	if len(c.got[level]) == 0 {
		return frame(packet.Padding)
	}
	return packet.AppendAck(nil, c.got[level], 0, &c.marks)
}

func (c *client) roundTrip() {
	c.wait(20 * ms)
	c.send(c.ackFrame(Application))
}

func (c *client) updateKeys() {
	c.seal[Application] = c.seal[Application].Next()
	c.sealPhase ^= packet.PhaseBit
}

func (c *client) nextEvent() time.Duration { return sooner(c.conn.Deadline(), c.conn.SendAt()) }

func (c *client) wait(d time.Duration) {
	until := c.now + d
	for c.listen(); !c.conn.Forgotten() && c.nextEvent() <= until; {
		c.now = max(c.now, c.nextEvent())
		c.conn.Tick(c.now)
		if c.listen(); !c.conn.Forgotten() && c.nextEvent() <= c.now {
			c.conn.Tick(c.now) // a loss may be followed at once by a probe
			if c.listen(); !c.conn.Forgotten() && c.nextEvent() <= c.now {
				c.Fatal("the deadline does not move on")
			}
		}
	}
	c.now = until
}

func (c *client) listen() {
	for b := c.conn.Send(c.now, &c.buffer); len(b.Bytes) > 0; b = c.conn.Send(c.now, &c.buffer) {
		if c.took[b.To] += len(b.Bytes); !c.answered[b.To] && c.took[b.To] > 3*c.gave[b.To] || b.Size > MaxSize && !c.splits {
			c.Fatalf("%v has sent %d bytes, and got %d, in datagrams of %d", b.To.Remote, c.gave[b.To], c.took[b.To], b.Size)
		}
		for datagram := range slices.Chunk(b.Bytes, b.Size) {
			if mark := b.Mark; c.carries(len(datagram), &mark) {
				c.marks[mark]++
				for p := range slices.Chunk(datagram, MaxSize) {
					if p[0] != 0 {
						c.read(p, b.To, len(datagram))
					}
				}
			}
		}
	}
}

func (c *client) read(datagram []byte, at Route, size int) {
	for rest := datagram; len(rest) > 0; {
		idSize := 1
		if rest[1] == 'm' {
			idSize = 2
		}
		h, _ := packet.Parse(rest, idSize)
		level := map[packet.Type]Level{packet.Handshake: Handshake, packet.Short: Application}[h.Type]
		u, ok := c.open[level].Unmask(&h, (&space{received: c.got[level]}).expected())
		if !ok {
			c.Fatalf("a bad header: %x", rest)
		}
		if level != Application {
			c.to = slices.Clone(h.Source)
		} else if u.Phase() != c.openPhase {
			c.open[level], c.openPhase = c.open[level].Next(), u.Phase()
		}
		if u.Number < (&space{received: c.got[level]}).expected() {
			c.Fatalf("packet %d may reuse a nonce", u.Number)
		}
		c.got[level].add(u.Number, u.Number+1)
		frames, ok := c.open[level].Open(&u)
		for frames = slices.Clone(frames); ok && len(frames) > 0; {
			f := heard{number: u.Number, size: size, at: at, id: string(h.Destination)}
			frames, ok = f.Parse(frames)
			c.heard = append(c.heard, f)
			ok = ok && (f.Type != packet.Stream && f.Type != packet.Crypto || slices.Equal(f.Data, pattern(f.Offset+c.apart*f.Stream, int64(len(f.Data)))))
		}
		if !ok {
			c.Fatalf("packet %d is bad", u.Number)
		}
		rest = rest[len(h.Packet):]
	}
}

// take returns the frames of one type that have come, and forgets them.
func (c *client) take(kind int64) (frames []heard) {
	c.heard = slices.DeleteFunc(c.heard, func(f heard) bool {
		if f.Type == kind {
			frames = append(frames, f)
		}
		return f.Type == kind
	})
	return frames
}

// answerChallenges answers those that have come to where the client is, and any that its answers draw.
func (c *client) answerChallenges() {
	here := func(f heard) bool { return f.Type == packet.PathChallenge && f.at == c.from }
	for slices.ContainsFunc(c.heard, here) {
		for _, f := range c.take(packet.PathChallenge) {
			if here(f) {
				c.answered[f.at] = true
				c.send(frame(packet.PathResponse), f.Data)
			}
		}
	}
}

// serve has the server send a stream of some size.
func (c *client) serve(size int64) *Stream {
	s := c.conn.Open(false, nil)
	s.Write(pattern(0, size))
	s.Finish()
	c.listen()
	return s
}

// drain acknowledges until the server has nothing left to send.
func (c *client) drain() {
	c.Helper()
	for range 2000 {
		if c.roundTrip(); c.conn.owed == 0 && !c.conn.app.history.awaitsAck() && !c.conn.HasFrames() {
			return
		}
	}
	c.Fatalf("%d bytes are still owed: %v", c.conn.owed, c.conn.Err())
}
