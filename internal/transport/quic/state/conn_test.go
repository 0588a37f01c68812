package state

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/transport/quic/packet"
)

func TestAClientThatBreaksTheProtocolIsToldHow(t *testing.T) {
	var gaps, ids, churn []byte
	for i := range int64(100) {
		gaps = append(gaps, streamFrame(0, 2*i+1, 1, 0)...)
	}
	for i := range int64(20) {
		ids, churn = append(ids, newIDFrame(i+1, 0)...), append(churn, newIDFrame(i+1, i+1)...)
	}
	for name, test := range map[string]struct {
		frames []byte
		code   int64
	}{
		"an unknown frame":          {frame(0x21), frameEncodingError},
		"a server's frame":          {frame(packet.HandshakeDone), protocolViolation},
		"an ACK of the future":      {frame(packet.Ack, 50, 0, 0, 0), protocolViolation},
		"too many streams":          {streamFrame(4*8, 0, 1, 0), streamLimitError},
		"a stream not yet opened":   {streamFrame(1, 0, 1, 0), streamStateError},
		"stopping its own stream":   {frame(packet.StopSending, 2, 0), streamStateError},
		"past a stream's window":    {streamFrame(0, 48<<10, 1, 0), flowControlError},
		"past the whole window":     {slices.Concat(streamFrame(0, 40<<10, 1, 0), frame(packet.ResetStream, 4, 0, 40<<10)), flowControlError},
		"bytes after the end":       {slices.Concat(streamFrame(0, 0, 1, packet.WithFin), streamFrame(0, 1, 1, 0)), finalSizeError},
		"an end before some bytes":  {slices.Concat(streamFrame(0, 0, 5, 0), frame(packet.ResetStream, 0, 0, 4)), finalSizeError},
		"a stream full of gaps":     {gaps, protocolViolation},
		"too many IDs":              {ids, connectionIDLimitError},
		"too many IDs to give back": {churn, connectionIDLimitError},
		"retiring the ID in use":    {frame(packet.RetireConnectionID, 0), protocolViolation},
		"more TLS":                  {cryptoFrame(0, message), CryptoError + 10},
	} {
		c := connect(t)
		c.send(test.frames)
		if got := c.take(packet.TransportClose); len(got) != 1 || got[0].Code != test.code {
			t.Errorf("%s: got %+v, want code %#x", name, got, test.code)
		}
		for range 100 {
			c.send(frame(packet.Ping))
		}
		if c.wait(3 * time.Second); len(c.heard) > 10 || len(c.ids) > 0 {
			t.Errorf("%s: 100 more packets had %d answers, and %d IDs are left", name, len(c.heard), len(c.ids))
		}
	}
}

// Chromium cuts its hello into many pieces, in any order, among other frames.
func TestAHelloIsShownOnlyOnceItIsWhole(t *testing.T) {
	c := arrive(t)
	c.sendAt(Initial, cryptoFrame(4, message[4:]), frame(packet.Ping, packet.Padding), cryptoFrame(0, message[:2]))
	if _, got := c.conn.ForTLS(); got != nil {
		t.Errorf("part of a hello gave %q", got)
	}
	c.sendAt(Initial, cryptoFrame(1, message[1:4]))
	if _, got := c.conn.ForTLS(); string(got) != message {
		t.Errorf("got %q", got)
	}
	if c.wait(time.Second); len(c.heard) > 0 {
		t.Error("a client that waits for its turn was sent something")
	}
	if c.sendAt(Initial, cryptoFrame(maxCrypto, "x")); c.conn.Err() == nil {
		t.Error("a hello may be of any size")
	}
}

func TestALongCertificateWaitsForProofOfTheAddress(t *testing.T) {
	c := arrive(t)
	c.greet(8000)
	if first := c.heard[0]; first.size < packet.MinSize {
		t.Errorf("the first datagram has %d bytes", first.size)
	}
	c.wait(2 * time.Second)
	c.sendAt(Handshake, c.ackFrame(Handshake))
	if got := c.take(packet.Crypto); got[len(got)-1].Offset+int64(len(got[len(got)-1].Data)) != 8000 {
		t.Error("the rest did not follow")
	}
	if c.wait(handshakeLimit); !c.conn.Forgotten() {
		t.Error("the handshake has no end")
	}
}

func TestASilentClientIsAskedAndThenForgotten(t *testing.T) {
	c := connect(t)
	if c.wait(10*time.Second - ms); len(c.heard) > 0 {
		t.Errorf("an idle connection sent %+v", c.heard)
	}
	if c.wait(ms); len(c.take(packet.Ping)) != 1 {
		t.Error("no keep-alive")
	}
	if c.wait(30 * time.Second); !c.conn.Forgotten() {
		t.Error("it is still there")
	}
}

func TestAClientIsAskedBeforeItIsForgottenForOurOwnPause(t *testing.T) {
	c := connect(t)
	c.now += 35 * time.Second
	if c.wait(ms); len(c.take(packet.Ping)) == 0 || c.conn.Forgotten() {
		t.Error("it was not asked")
	}
	if c.wait(30 * time.Second); !c.conn.Forgotten() {
		t.Error("it is still there")
	}
}

func TestAForgedAddressGetsNoMedia(t *testing.T) {
	c := connect(t)
	c.from = elsewhere
	c.send(frame(packet.Ping))
	c.from = home
	c.serve(100_000)
	c.wait(time.Second)
	c.drain()
	if slices.ContainsFunc(c.take(packet.Stream), func(f heard) bool { return f.at != home }) {
		t.Error("it did")
	}
}

func TestAConnectionFollowsItsClient(t *testing.T) {
	for _, to := range []Route{otherPort, elsewhere} {
		c := connect(t)
		c.send(newIDFrame(1, 0))
		c.serve(300_000)
		wantID := "me"
		if c.from = to; to == elsewhere { // a client that knows of its move takes a fresh ID, and so must the server
			c.to, wantID = c.conn.ids.own[1].id[:], "\x01"
		}
		c.roundTrip()
		c.take(packet.PathChallenge) // the first is lost
		c.wait(200 * ms)
		c.take(packet.Stream)
		c.answerChallenges()
		c.drain()
		if got := c.take(packet.Stream); len(got) == 0 || slices.ContainsFunc(got, func(f heard) bool { return f.at != to || f.id != wantID }) {
			t.Errorf("the rest did not go to %v", to.Remote)
		}
	}
}

func TestCopiesOfAClientsPacketsTakeItsConnectionNowhere(t *testing.T) {
	c := connect(t)
	c.from = elsewhere
	c.send(frame(packet.Ping))
	c.answerChallenges()
	c.from = home
	c.answerChallenges()
	if c.send(frame(packet.Ping)); c.conn.Route() != home {
		t.Error("it did not come back")
	}
}

func TestKeysAreUpdatedByEitherSide(t *testing.T) {
	c := connect(t)
	for i := range int64(3) {
		overtaken := c.datagram(Application, streamFrame(0, 2*i, 1, 0))
		c.updateKeys()
		c.send(streamFrame(0, 2*i+1, 1, 0))
		c.deliver(overtaken)
		if n, _, _ := c.conn.find(0).Read(make([]byte, 9)); n != 2 || c.openPhase != c.sealPhase {
			t.Fatalf("update %d: read %d bytes, and the server's phase is %d", i, n, c.openPhase)
		}
		c.roundTrip()
	}
	c.conn.keys.firstSealed -= updateAfter
	if c.serve(10); c.openPhase == c.sealPhase {
		t.Fatal("worn keys were kept")
	}
	c.updateKeys()
	c.drain()
	c.conn.keys.firstSealed -= updateAfter
	c.serve(10)
	c.conn.keys.firstSealed -= maxSealed / 2
	if c.serve(10); c.conn.Err() == nil {
		t.Error("a client that does not follow lets keys pass their limit")
	}
}

func TestADuplicateIsTakenOnce(t *testing.T) {
	c := connect(t)
	datagram, before := c.datagram(Application, frame(packet.Ping)), c.conn.Stats().Received
	for range 2 * maxAckSpans {
		c.deliver(datagram)
		c.next[Application]++
		c.send(frame(packet.Ping))
	}
	if n := c.conn.Stats().Received - before; n != 1+2*maxAckSpans {
		t.Errorf("%d packets were taken", n)
	}
}

func TestAClientCannotAcknowledgeBlindly(t *testing.T) {
	c := connect(t)
	c.serve(4 << 20)
	for range 1000 {
		c.wait(ms)
		last := c.conn.app.next - 1
		c.send(frame(packet.Ack, last, 0, 0, last))
	}
	if c.conn.Err() == nil {
		t.Error("it can")
	}
}

func TestPacketsFitThePathAsItChanges(t *testing.T) {
	c := connect(t)
	for _, sizes := range [][2]int{{1500, MaxSize}, {1400, 1392}, {1210, packet.MinSize}} {
		c.carries = func(size int, _ *packet.ECN) bool { return size <= sizes[0] }
		for range 8 {
			c.serve(50_000)
			c.drain()
		}
		c.heard = nil
		if c.serve(5000); c.take(packet.Stream)[0].size != sizes[1] {
			t.Errorf("a path of %d bytes gets packets of %d", sizes[0], c.conn.mtu.size)
		}
	}
}

func TestJumboDatagramsAreUsedOnlyWhileThePathCarriesThem(t *testing.T) {
	for _, group := range []int64{10_000, 200_000} {
		c := connect(t)
		c.splits = true
		c.conn.AllowJumbo()
		for _, sizes := range [][2]int{{9000, JumboSize}, {1472, MaxSize}, {9000, JumboSize}, {4000, MaxSize}, {1252, safeSize}} {
			c.carries = func(size int, _ *packet.ECN) bool { return size <= sizes[0] }
			for until := c.now + searchAgain + 20*time.Second; c.now < until; c.wait(2 * time.Second) {
				began := c.now
				c.serve(group)
				if c.drain(); c.now-began > time.Second {
					t.Errorf("%d bytes took %v on a path of %d", group, c.now-began, sizes[0])
				}
			}
			c.heard = nil
			if c.serve(group); c.take(packet.Stream)[0].size != sizes[1] {
				t.Errorf("a path of %d bytes gets datagrams of %d", sizes[0], c.conn.mtu.size)
			}
			c.drain()
		}
	}
}

func TestPacketsStayLargeThroughAnOutageAndASearchThatMetOneIsRepeated(t *testing.T) {
	for _, during := range []string{"the search", "a group"} {
		c := connect(t)
		c.carries = func(size int, _ *packet.ECN) bool { return during != "the search" || size <= safeSize }
		for range 8 {
			c.serve(5000)
			c.drain()
		}
		if c.carries = func(int, *packet.ECN) bool { return false }; during == "a group" {
			c.serve(5000)
			c.wait(time.Second)
		}
		c.carries = func(int, *packet.ECN) bool { return true }
		for until := c.now + searchAgain + time.Second; during == "the search" && c.now < until; c.drain() {
			c.serve(5000)
		}
		c.drain()
		c.heard = nil
		if c.serve(5000); c.take(packet.Stream)[0].size != MaxSize {
			t.Errorf("after losses during %s, packets have %d bytes", during, c.conn.mtu.size)
		}
	}
}

func TestAProbeThatIsTooLargeHoldsUpNothingInACrowd(t *testing.T) {
	c := connect(t)
	c.crowded, c.carries = true, func(size int, _ *packet.ECN) bool { return size <= 1400 }
	c.serve(100)
	c.roundTrip()
	c.wait(150 * ms)
	c.heard = nil
	if c.serve(5000); len(c.take(packet.Stream)) == 0 {
		t.Error("the first group waits")
	}
	c.roundTrip()
	if c.wait(10 * time.Second); len(c.take(packet.Ping)) != 1 {
		t.Error("there was no keep-alive, or there were probes")
	}
}

func TestALossyLineIsSentAGroupsEndTwiceAtLittleCost(t *testing.T) {
	c := connect(t)
	ends := func(groups int, size int64) (n int) {
		for range groups {
			for c.serve(size); c.conn.app.history.awaitsAck() || c.conn.owed > 0; {
				ack := c.ackFrame(Application)
				c.wait(longPath)
				c.send(ack)
			}
		}
		return len(slices.DeleteFunc(c.take(packet.Stream), func(f heard) bool { return !f.Fin }))
	}
	if n := ends(3, 100_000); n != 3 {
		t.Errorf("a clean line got %d ends of 3 groups", n)
	}
	sent := 0
	c.carries = func(int, *packet.ECN) bool { sent++; return sent != 5 }
	ends(1, 100_000)
	if n := ends(3, 100_000); n != 6 {
		t.Errorf("a lossy line got %d ends of 3 groups", n)
	}
	if n := ends(100, 5000); n > 100+mostCopies+500/packetsPerCopy {
		t.Errorf("it got %d ends of 100 thin groups", n)
	}
}

func TestMarksAreUsedOnlyWhereTheyArrive(t *testing.T) {
	for becomes, want := range map[packet.ECN]packet.ECN{packet.ECT0: packet.ECT0, packet.NotECT: packet.NotECT, packet.ECT1: packet.NotECT} {
		c := connect(t)
		var last packet.ECN
		c.carries = func(_ int, mark *packet.ECN) bool {
			last, *mark = *mark, becomes
			return true
		}
		c.serve(200_000)
		if c.drain(); last != want {
			t.Errorf("where marks become %d, packets have %d", becomes, last)
		}
	}
}

func TestMarksOfCongestionSlowTheSenderAndAreEchoed(t *testing.T) {
	took := func(becomes packet.ECN) time.Duration {
		c := connect(t)
		c.mark, c.carries = becomes, func(_ int, mark *packet.ECN) bool { *mark = becomes; return true }
		began := c.now
		c.serve(2 << 20)
		c.drain()
		if acks := c.take(packet.AckECN); (acks[0].CE > 0) != (becomes == packet.CE) {
			t.Errorf("packets marked %d were acknowledged with %+v", becomes, acks[0])
		}
		return c.now - began
	}
	if free, congested := took(packet.ECT0), took(packet.CE); congested < 2*free {
		t.Errorf("%v with marks, and %v without", congested, free)
	}
}

func TestAHeaderOutlastsAReset(t *testing.T) {
	c := connect(t)
	s := c.conn.Open(false, pattern(0, 3))
	s.Write(pattern(3, 100))
	s.Reset(7)
	c.send(frame(packet.ResetStreamAt, 2, 7, 100, 3), streamFrame(2, 0, 50, 0))
	if data, resets := c.take(packet.Stream), c.take(packet.ResetStreamAt); len(data[0].Data) != 3 || resets[0].Floor != 3 {
		t.Errorf("sent %+v and %+v", data, resets)
	}
	in, b := c.conn.find(2), make([]byte, 100)
	n, _, _ := in.Read(b)
	if _, _, err := in.Read(b); n != 3 || err == nil || err.Code != 7 {
		t.Errorf("read %d bytes, and then %v", n, err)
	}
}

func TestAClientCannotKeepAGroupInMemoryByNeverTakingItsStart(t *testing.T) {
	c := connect(t)
	c.serve(20_000)
	for range 200 {
		c.conn.Ping()
		c.wait(20 * ms)
		for _, f := range c.take(packet.Stream) {
			if f.Offset == 0 {
				c.got[Application].remove(f.number, f.number+1)
			}
		}
		c.send(c.ackFrame(Application))
	}
	if c.conn.Err() == nil {
		t.Error("it can")
	}
}

func TestSeriesArriveWholeAndInOrderWhateverIsLost(t *testing.T) {
	for seed := range uint64(100) {
		c, random := connect(t), rand.New(rand.NewPCG(seed, 0))
		c.carries = func(int, *packet.ECN) bool { return random.IntN(5) > 0 }
		var sizes []int64
		for i := range 120 {
			sizes = append(sizes, 1+random.Int64N(1<<random.IntN(14)))
			s := c.conn.Open(false, nil)
			s.Join(uint64(i % 2))
			s.Write(pattern(0, sizes[i]))
			if s.Finish(); random.IntN(30) == 0 {
				c.roundTrip()
			}
		}
		c.drain()
		got := make([]coverage, len(sizes))
		for _, f := range c.take(packet.Stream) {
			i, end := f.Stream/4, f.Offset+int64(len(f.Data))
			if f.Fin {
				end++
			}
			if got[i].add(f.Offset, end); got[i].whole > sizes[i] && i >= 2 && got[i-2].whole <= sizes[i-2] {
				t.Fatalf("seed %d: stream %d finished out of turn", seed, i)
			}
		}
		if !slices.EqualFunc(got, sizes, func(c coverage, size int64) bool { return c.whole == size+1 }) || len(c.conn.streams)+len(c.conn.series) > 0 {
			t.Fatalf("seed %d: not all came, or %d streams are left", seed, len(c.conn.streams))
		}
	}
}

// BenchmarkPacket is all that the state machine does for a full packet, its cipher and its share of an acknowledgement included.
func BenchmarkPacket(b *testing.B) {
	c, group := connect(b), pattern(0, 750_000)
	c.serve(100_000)
	c.drain()
	c.conn.ours[uni].limit, c.conn.credit.limit, c.conn.nextSkip, c.conn.skipped = 1<<60, 1<<60, 1<<60, 0
	b.ResetTimer()
	for last := c.conn.app.next + int64(b.N); c.conn.app.next < last; {
		if c.conn.unsent == 0 {
			s := c.conn.Open(false, nil)
			s.Write(group)
			s.Finish()
		}
		c.conn.keys.firstSealed = c.conn.app.next
		c.conn.Send(c.now, &c.buffer)
		c.now += ms
		newest := c.conn.app.next - 1
		c.conn.Receive(c.now, c.datagram(Application, frame(packet.Ack, newest, 0, 0, newest)), home, 0)
		for c.conn.NextChanged() != nil {
			continue
		}
	}
}
