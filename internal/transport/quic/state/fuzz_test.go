package state

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/transport/quic/packet"
)

// script has bytes choose what a client and an application do.
type script struct {
	*client
	rest    []byte
	streams []*Stream
	garbled bool // the client has sent bytes of its own choosing
}

func (s *script) pick(n int64) int64 {
	if len(s.rest) == 0 {
		return 0
	}
	b := s.rest[0]
	s.rest = s.rest[1:]
	return int64(b) % n
}

func (s *script) bytes() []byte {
	n := min(int(s.pick(48)), len(s.rest))
	b := s.rest[:n]
	s.rest, s.garbled = s.rest[n:], true
	return b
}

func (s *script) clientStep() {
	id := 2 * s.pick(8)
	var sofar int64
	if stream := s.conn.streams[id]; stream != nil {
		sofar = stream.window.used
	}
	switch s.pick(20) {
	case 0:
		if s.pick(4) == 0 {
			s.send(s.bytes())
		}
	case 1, 2, 3:
		if stream := s.conn.streams[id]; stream == nil || stream.final < 0 {
			s.send(streamFrame(id, max(sofar+8*(s.pick(128)-100), 0), 4*s.pick(256), 0))
		}
	case 4:
		s.send(streamFrame(id, sofar, 0, packet.WithFin))
	case 5:
		s.send(frame(packet.ResetStreamAt, id, 1, sofar, min(sofar, s.pick(3))))
	case 6:
		if stream := s.stream(); stream != nil && !stream.sendOver {
			s.send(frame([]int64{packet.StopSending, packet.MaxStreamData}[s.pick(2)], stream.id, 1<<s.pick(24)))
		}
	case 7:
		s.from = []Route{home, otherPort, elsewhere, {}, {Local: home.Remote.Addr()}}[s.pick(5)]
		s.to = bytes.Clone(s.conn.ids.own[s.pick(2)].id[:])
		s.send(frame(packet.PathChallenge, 1<<40))
	case 8:
		s.answerChallenges()
	case 9:
		next := s.conn.ids.seen.whole + 1
		s.send(newIDFrame(next, max(next-s.pick(3), 0)), frame(packet.RetireConnectionID, s.conn.ids.own[2].sequence))
	case 10:
		if s.openPhase == s.sealPhase && !s.conn.keys.unanswered {
			s.updateKeys()
		}
	case 11:
		every, n := s.pick(5), int64(0)
		s.carries = func(int, *packet.ECN) bool { n++; return every == 0 || n%every != 0 }
	case 12:
		s.next[Application] += s.pick(4)
		s.mark, s.crowded = packet.ECN(s.pick(4)), s.pick(2) == 0
	case 13, 14:
		s.wait(ms << s.pick(13))
	default:
		s.send(s.ackFrame(Application))
	}
}

func (s *script) stream() *Stream {
	if len(s.streams) == 0 {
		return nil
	}
	return s.streams[len(s.streams)-1-int(s.pick(int64(len(s.streams))))]
}

func (s *script) applicationStep() {
	stream, step := s.stream(), s.pick(12)
	if bidirectional := step == 0; stream == nil || step < 2 {
		if s.conn.CanOpen(bidirectional) {
			stream = s.conn.Open(bidirectional, pattern(0, s.pick(3)))
			if stream.Owner, s.streams = s, append(s.streams, stream); !bidirectional {
				stream.Join(uint64(s.pick(2)))
			}
		}
		return
	}
	switch writable := !stream.sendOver && !stream.finished && stream.sendErr == nil; {
	case step < 5 && writable:
		size := s.pick(256) << s.pick(8)
		if stream.Write(pattern(stream.out.end, size)); step == 2 {
			s.listen()
			stream.Unwrite(size)
		}
	case step < 7 && writable:
		stream.Finish()
		stream.ExpireAt(s.now+ms<<s.pick(14), 1)
	case step == 7:
		stream.Reset(1)
	case step == 8:
		stream.Stop(1)
	default:
		b, offset := make([]byte, 8*s.pick(256)), stream.in.read
		if n, _, _ := stream.Read(b); !s.garbled && !bytes.Equal(b[:n], pattern(offset, int64(n))) {
			s.Fatalf("stream %d was read wrongly at %d", stream.id, offset)
		}
	}
}

// checkBooks compares the connection's running totals with what it holds.
func (s *script) checkBooks() {
	c := s.conn
	var want [4]int64
	for stream := range c.Streams() {
		unsent, owed := stream.Backlog()
		want[0], want[1], want[2] = want[0]+unsent, want[1]+owed, want[2]+int64(stream.in.held())
	}
	for _, r := range c.app.history.live() {
		want[3] += r.packets() * int64(r.size)
	}
	if got := [4]int64{c.unsent, c.owed, c.buffered, c.inFlight}; got != want || c.credit.left() < 0 || c.window.released > c.window.used {
		s.Fatalf("unsent, owed, buffered and in flight are %v, and should be %v; the windows are %+v and %+v", got, want, c.credit, c.window)
	}
	if len(s.ids) > ownIDs || len(c.others) > maxOtherPaths || len(c.ids.retiring) > 2*maxRetiring {
		s.Fatalf("it holds %d IDs, %d paths and %d IDs to give back", len(s.ids), len(c.others), len(c.ids.retiring))
	}
}

func (s *script) checkEnd() {
	if s.wait(2 * time.Minute); !s.conn.Forgotten() || len(s.ids) > 0 {
		s.Fatal("the connection outlives its client")
	}
}

func addScripts(f *testing.F, count, size int) {
	for seed := range count {
		b := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(b)
		f.Add(b)
	}
}

func FuzzConn(f *testing.F) {
	addScripts(f, 100, 1000)
	f.Fuzz(func(t *testing.T, b []byte) {
		s := &script{client: connect(t), rest: b}
		s.conn.credit.limit = 1 << (10 + s.pick(16))
		for len(s.rest) > 0 && s.conn.Err() == nil {
			if s.pick(2) == 0 {
				s.clientStep()
			} else {
				s.applicationStep()
			}
			for stream := s.conn.NextChanged(); stream != nil; stream = s.conn.NextChanged() {
				if stream.Owner == nil {
					stream.Owner, s.streams = s, append(s.streams, stream)
				}
			}
			s.checkBooks()
		}
		s.recover()
		s.checkEnd()
	})
}

// recover has the client behave from now on, and checks that nothing is stuck.
func (s *script) recover() {
	s.from, s.carries = s.conn.Route(), func(int, *packet.ECN) bool { return true }
	s.send(frame(packet.MaxData, 1<<40))
	for _, stream := range s.streams {
		if !stream.sendOver {
			stream.Finish()
			s.send(frame(packet.MaxStreamData, stream.id, 1<<40))
		}
	}
	for _, stream := range s.streams {
		for trips := 0; !stream.sendOver && s.conn.Err() == nil; trips++ {
			if s.roundTrip(); trips > 20_000 {
				s.Fatalf("stream %d is stuck: %+v", stream.id, stream.sendSide)
			}
		}
	}
}

// Anybody can seal an Initial packet.
func FuzzHandshake(f *testing.F) {
	addScripts(f, 20, 40)
	f.Fuzz(func(t *testing.T, b []byte) {
		s := &script{client: arrive(t), rest: b}
		if s.pick(2) == 0 {
			s.greet(40 * s.pick(256))
			s.conn.Open(false, nil).Write(pattern(0, 40))
		}
		for len(s.rest) > 0 {
			switch level := Level(s.pick(3)); s.pick(5) {
			case 0:
				s.sendAt(level, s.bytes())
			case 1:
				s.deliver(s.bytes())
			case 2:
				s.next[level] += 1 << s.pick(28)
				s.sendAt(level, s.ackFrame(level), frame(packet.Ping))
			case 3:
				s.wait(ms << s.pick(12))
			default:
				if _, messages := s.conn.ForTLS(); messages != nil {
					s.conn.TLSIsDone(s.now, false)
				}
			}
			s.checkBooks()
		}
		s.checkEnd()
	})
}
