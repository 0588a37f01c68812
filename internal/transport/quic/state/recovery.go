package state

import (
	"math"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/transport/bbr"
	"github.com/hitless/hitless/internal/transport/quic/packet"
)

// This file is RFC 9002's loss detection. Congestion control is package bbr's.

const (
	granularity = time.Millisecond
	// firstRTT stands in until one is measured. The RFC's 333 ms would repeat a lost handshake after a third of the time in which a viewer must resume.
	firstRTT = 100 * time.Millisecond
	// A packet is lost once so many later ones have arrived. The number grows on a path that is seen to reorder.
	leastReordering, mostReordering = 3, 64
	// rememberedLosses is how many lost packets may yet be found to have arrived.
	rememberedLosses = 32
	// When many connections miss their acknowledgements at once, the server's own port or cores are behind, and more packets keep them so.
	// One that is denied its probe sends nothing new, and asks again after patientProbe and at random up to as long again.
	// After longestDenial it need not ask.
	patientProbe, longestDenial = 200 * time.Millisecond, time.Second
	// longestProbeWait bounds the backing off.
	longestProbeWait = time.Minute
)

type roundTrip struct {
	latest, least, smoothed, deviation time.Duration
	measured                           bool
}

func newRTT() roundTrip {
	return roundTrip{latest: firstRTT, least: firstRTT, smoothed: firstRTT, deviation: firstRTT / 4}
}

func (r *roundTrip) add(sample, ackDelay time.Duration) {
	if sample = max(sample, time.Microsecond); !r.measured {
		*r = roundTrip{sample, sample, sample, sample / 2, true}
		return
	}
	if r.latest, r.least = sample, min(r.least, sample); sample-ackDelay >= r.least {
		r.latest -= ackDelay
	}
	r.deviation += ((r.smoothed - r.latest).Abs() - r.deviation) / 4
	r.smoothed += (r.latest - r.smoothed) / 8
}

type recovery struct {
	rtt        roundTrip
	tails      tails
	inFlight   int64         // bytes, at the Application level
	timeouts   int           // since the last acknowledgement
	leastWait  time.Duration // for a probe, from when one is denied until the next acknowledgement
	probes     int           // packets that may be sent whatever the window
	stalled    bool          // see maxRepairs
	reordering int64
	lately     []int64 // the numbers of packets that were taken for lost
	// A number is left out now and then, which exposes a client that acknowledges what it has not received.
	skipped, nextSkip int64
}

func (c *Conn) planSkip() {
	const least, spread = 64, 2048
	c.nextSkip = c.app.next + least + int64(c.host.Uint64()%spread)
}

func (c *Conn) probeTimeout() time.Duration {
	t := c.rtt.smoothed + max(4*c.rtt.deviation, granularity)
	if c.shake == nil {
		t += c.peer.MaxAckDelay
	}
	return t
}

// recoveryAt returns when a packet counts as lost or a probe is due, or 0.
func (c *Conn) recoveryAt() time.Duration {
	var lossAt, askedAt time.Duration
	for _, s := range c.spaces() {
		if s != nil && s.history.awaitsAck() && (s.level != Application || c.shake == nil) {
			lossAt, askedAt = sooner(lossAt, s.lossAt), sooner(askedAt, s.askedAt)
		}
	}
	if lossAt != 0 || askedAt == 0 || c.path.allowance() < packet.MinSize {
		return lossAt
	}
	return askedAt + c.probeWait()
}

func (c *Conn) probeWait() time.Duration {
	return max(min(min(c.probeTimeout(), longestProbeWait)<<min(c.timeouts, 16), longestProbeWait), c.leastWait)
}

// recover acts when recoveryAt has come.
func (c *Conn) recover(now time.Duration) {
	for _, s := range c.spaces() {
		if s != nil && s.lossAt != 0 {
			c.resolve(now, s, nil)
			return
		}
	}
	if waited := c.probeWait(); waited < longestDenial && !c.host.MayProbe(waited < patientProbe) {
		c.leastWait = waited + now - c.recoveryAt() + patientProbe + time.Duration(c.host.Uint64()%uint64(patientProbe))
		return
	}
	c.leastWait = min(2*c.leastWait, longestDenial)
	if c.timeouts++; c.timeouts > 1 {
		c.ecn.onSilence()
		c.allowReset()
	}
	if c.shake == nil {
		c.probes, c.app.askedAt = 2, now
		c.repeat(&c.app, 1)
		c.Ping()
		return
	}
	for level := range Application {
		s := c.space(level)
		s.askedAt = now
		c.repeat(s, math.MaxInt)
	}
}

// repeat queues again what is in the oldest packets that have not been repeated.
func (c *Conn) repeat(s *space, packets int64) {
	for i := 0; i < len(s.history.live()) && packets > 0; i++ {
		if !s.history.live()[i].repeated {
			r := s.history.split(i, packets)
			c.onFrameLost(s, r)
			if r.repeated = true; r.size > 0 {
				packets -= r.packets()
			}
		}
	}
}

func covers(acked []packet.Span, number int64) bool {
	_, found := slices.BinarySearchFunc(acked, number, func(s packet.Span, n int64) int {
		switch {
		case s.From > n:
			return -1
		case s.To <= n:
			return 1
		}
		return 0
	})
	return found
}

func (c *Conn) onAck(now time.Duration, s *space, f *packet.Frame) *Error {
	largest := f.Acked[0].To - 1
	if largest >= s.next || s.level == Application && c.skipped > 0 && covers(f.Acked, c.skipped) {
		return fault(protocolViolation, "an acknowledgement of a packet that was not sent")
	}
	if s.level == Application {
		c.findLost(f.Acked)
	}
	newest := largest > s.acked
	if newest {
		s.acked, c.leastWait = largest, 0
		c.measure(now, s, f.Delay)
	}
	probed, lost := c.timeouts > 0, c.stats.Lost
	if marked := c.resolve(now, s, f.Acked); newest && marked > 0 {
		if congested := c.ecn.onAck(f, marked); congested > 0 {
			c.sender.OnMarked(min(congested, marked))
		}
	}
	if probed && c.stats.Lost > lost {
		c.host.ProbeHelped()
	}
	if c.stalled {
		return fault(protocolViolation, "one part of a stream is never acknowledged")
	}
	return nil
}

// measure times the greatest packet that has been acknowledged.
func (c *Conn) measure(now time.Duration, s *space, statedDelay int64) {
	live := s.history.live()
	i := slices.IndexFunc(live, func(r record) bool { return r.number+r.packets() > s.acked })
	if i < 0 || live[i].number > s.acked {
		return
	}
	var delay time.Duration
	if s.level == Application {
		delay = min(time.Duration(min(statedDelay, 1<<30)<<c.peer.AckExponent)*time.Microsecond, c.peer.MaxAckDelay)
	}
	c.rtt.add(now-live[i].sentAt, delay)
}

// findLost learns from packets that were only overtaken.
func (c *Conn) findLost(acked []packet.Span) {
	c.lately = slices.DeleteFunc(c.lately, func(number int64) bool {
		if !covers(acked, number) {
			return c.app.acked-number > 4*mostReordering
		}
		c.reordering = min(max(c.reordering, c.app.acked-number+1), mostReordering)
		c.sender.OnFound()
		return true
	})
}

// resolve takes out of flight the packets that are acknowledged or lost. It returns how many of the former were marked for ECN.
func (c *Conn) resolve(now time.Duration, s *space, acked []packet.Span) (marked int64) {
	patience := max(c.rtt.latest, c.rtt.smoothed)
	if c.reordering > leastReordering {
		patience += patience / 4
	}
	patience = max(patience+patience/8, granularity)
	h, kept, lostLarge := &s.history, make([]record, 0, leastReordering), 0
	timedOut, largeArrived := c.timeouts > 0, false
	for s.lossAt = 0; !h.empty() && h.live()[0].number <= s.acked; {
		number, arrived := h.live()[0].number, int64(0)
		for len(acked) > 0 && acked[len(acked)-1].To <= number {
			acked = acked[:len(acked)-1]
		}
		if len(acked) > 0 && acked[len(acked)-1].From <= number {
			arrived = acked[len(acked)-1].To - number
		}
		switch r := new(h.take(max(arrived, 1))); {
		case arrived > 0:
			if c.onFrameAcked(s, r); r.size > 0 {
				c.onPacketAcked(now, s, r)
				if c.mtu.isFull(r) {
					largeArrived, c.mtu.misses = true, 0
				}
			}
			if r.marked {
				marked += r.packets()
			}
		case s.acked-r.number >= c.reordering || now >= r.sentAt+patience:
			if c.onFrameLost(s, r); r.size > 0 && s.level == Application {
				c.onPacketLost(r)
				if c.mtu.isLarge(r) {
					lostLarge++
				}
			}
		default:
			s.lossAt, kept = sooner(s.lossAt, r.sentAt+patience), append(kept, *r)
		}
	}
	switch h.putBack(kept); {
	case timedOut && !largeArrived && lostLarge >= wholeFlight:
		c.mtu.restart()
	case lostLarge > 0 && c.mtu.onLoss():
		c.sender = bbr.New(c.rtt.least) // the old one has cut its rate for each of those losses
	}
	return marked
}

func (c *Conn) onPacketAcked(now time.Duration, s *space, r *record) {
	c.timeouts = 0
	if s.level != Application {
		return
	}
	c.stats.Acked += uint64(r.packets()) * uint64(r.size)
	if c.inFlight -= r.packets() * int64(r.size); c.sender != nil {
		c.sender.OnRunAcked(now, r.number, r.packets(), int64(r.size))
	}
}

func (c *Conn) onPacketLost(r *record) {
	if c.inFlight -= int64(r.size); r.kind == mtuProbe || c.sender == nil {
		return
	}
	c.stats.Lost++
	c.tails.lossyUntil = c.app.next + lossyFor
	if int(r.size) > c.mtu.size {
		return // it was lost for its size
	}
	if c.sender.OnLost(r.number); len(c.lately) < rememberedLosses {
		c.lately = append(c.lately, r.number)
	}
}

func (c *Conn) onFrameAcked(s *space, r *record) {
	switch r.kind {
	case packet.Stream, packet.ResetStream:
		if stream := c.find(r.stream); stream != nil {
			stream.onAcked(r)
		}
	case packet.Crypto:
		c.crypto(s.level).ack(r.offset, r.end())
	case packet.RetireConnectionID:
		c.ids.retiring = slices.DeleteFunc(c.ids.retiring, func(id retiringID) bool { return id.sequence == r.stream })
	case mtuProbe:
		c.mtu.onProbeAcked(int(r.length))
	}
}

func (c *Conn) onFrameLost(s *space, r *record) {
	if r.repeated {
		return
	}
	switch r.kind {
	case packet.Stream, packet.ResetStream, packet.StopSending, packet.MaxStreamData:
		if stream := c.find(r.stream); stream != nil {
			stream.onLost(r)
		}
	case packet.Crypto:
		c.crypto(s.level).lose(r.offset, r.end())
	case packet.NewConnectionID, packet.RetireConnectionID:
		c.onIDFrameLost(r)
	case packet.DataBlocked, packet.StreamDataBlocked, packet.StreamsBlockedBidi, packet.StreamsBlockedUni:
		c.onBlockedLost(r)
	case packet.HandshakeDone:
		c.due |= handshakeDoneDue
	case packet.MaxData:
		c.due |= maxDataDue
	case packet.MaxStreamsBidi, packet.MaxStreamsUni:
		c.due |= maxStreamsDue << (r.kind - packet.MaxStreamsBidi)
	case mtuProbe:
		c.mtu.probing = false
	}
}
