package room

import (
	"time"

	"github.com/hitless/hitless/internal/core/egress"
)

// Those who are watching come first. All else that a relay does for clients is an errand: a handshake, a refusal, a sign
// of life, the answer to a question. An errand has few bits but several packets, and a port's rate vouches only for as many
// packets as carry that rate when they are full. So errands are rationed as if each of their packets were full. Groups do not
// wait for them on that figure: most ports carry more packets, and a relay that is late sets off more errands (journal/errands.md).

const (
	// packetBits is a full packet's.
	packetBits = 8 * 1500
	// leastPackets is how many a second any port carries, however few its bits.
	leastPackets = 2000
	// handshakeBits are those of a handshake, for which groups wait.
	handshakeBits = 8 * 4000
)

// An errand is what one costs.
type errand struct {
	packets float64 // that the relay sends
	cpu     time.Duration
}

var (
	handshakeErrand = errand{12, 1500 * time.Microsecond} // with the requests that follow it
	refusalErrand   = errand{4, 150 * time.Microsecond}
	packetErrand    = errand{1, 30 * time.Microsecond}
)

// Rank is a client's claim to a relay's time. A handshake waits for those of the ranks before its own.
type Rank uint8

// The ranks.
const (
	Mover    Rank = iota // or a source
	Newcomer             // who has no picture to lose
	Spare                // a connection that is to be parked
)

// shares are the parts of a relay's time that errands for each rank may take.
var shares = [...]struct {
	// Handshakes have idle of the port, or contended while whole groups are waiting for it.
	idle, contended float64
	// While groups are late they have only this of the cores.
	late float64
	// Those who are refused are told to come back at a pace that takes refusals of the port or the cores, but
	// between soonest and latest.
	refusals        float64
	soonest, latest time.Duration
}{
	Mover:    {idle: 3.0 / 4, contended: 1.0 / 4, late: 1.0 / 16, refusals: 0.1, soonest: 500 * time.Millisecond, latest: 7 * time.Second}, // they stretch a burst by a third at most
	Newcomer: {idle: 1.0 / 2, contended: 1.0 / 8, late: 1.0 / 200, refusals: 0.04, soonest: time.Second, latest: 30 * time.Second},
	Spare:    {idle: 1.0 / 2, contended: 1.0 / 16, late: 1.0 / 200},
}

const (
	// contendedLag is how long sends must have waited for handshakes to give way.
	contendedLag = 20 * time.Millisecond
	// signShare of the port is for signs of life, and they are never more than mostSigns a second.
	signShare, mostSigns = 1.0 / 6, 10_000
	// longestPacketWait bounds the wait of a packet that has no turn. Its viewer was told when to expect it.
	longestPacketWait = 100 * time.Millisecond
)

// errands has a token bucket for each kind, as the time until which it is empty.
type errands struct {
	handshakes, retries [len(shares)]time.Time
	packets             time.Time
	closedAt            time.Time // when newcomers were first refused, since one was admitted
}

// portTime is how long the port needs for so many packets, or 0 if it has no known limit.
func (r *Room) portTime(packets float64) time.Duration {
	if rate := r.port().Pace(); rate > 0 {
		return time.Duration(packets / max(rate/packetBits, leastPackets) * float64(time.Second))
	}
	return 0
}

// timeFor is how long an errand takes of the port or of all the cores, whichever is longer.
func (r *Room) timeFor(e errand) time.Duration {
	return max(r.portTime(e.packets), e.cpu/time.Duration(r.cfg.Cores))
}

func over(d time.Duration, share float64) time.Duration { return time.Duration(float64(d) / share) }

// Late reports whether a whole group that has waited for lag is clearly later than the bursts usually make one.
// So are all groups if a storm keeps them from coming at all.
func (r *Room) Late(lag time.Duration) bool {
	const slack = 250 * time.Millisecond
	return r.stalled || lag > min(r.usualWait, Price{Period: cycle}.afterEarlyFault())+slack
}

// Handshake books one, and returns how long it must wait. lag is how long the most urgent whole group has waited.
func (r *Room) Handshake(rank Rank, lag time.Duration, now time.Time) (wait time.Duration) {
	next, s := &r.errands.handshakes[rank], &shares[rank]
	share := s.idle
	if lag > contendedLag {
		share = s.contended
	}
	if rank == Mover && r.cfg.Egress == 0 {
		share *= untestedGain // a rate that was found may be far too low, as after an outage, and a mover who is refused skips
	}
	step := over(r.portTime(handshakeErrand.packets), share/(1+r.brake.stretch))
	if r.Late(lag) {
		step = max(step, over(handshakeErrand.cpu, s.late*r.cores.count))
	}
	start := now
	for _, free := range r.errands.handshakes[:rank+1] {
		if free.After(start) {
			start = free
		}
	}
	*next = start.Add(step)
	r.note(handshakeErrand, now)
	r.Book(handshakeBits, now)
	return start.Sub(now)
}

// Retry books a refusal, and returns how long that client should stay away. Unless the relay is full,
// only handshakes were short, and clients may come back as fast as an idle port takes those.
func (r *Room) Retry(mover, full bool, now time.Time) time.Duration {
	next, s := &r.errands.retries[Newcomer], &shares[Newcomer]
	if mover {
		next, s = &r.errands.retries[Mover], &shares[Mover]
	}
	r.note(refusalErrand, now)
	step := over(r.timeFor(refusalErrand), s.refusals)
	if !full {
		step = min(step, over(r.timeFor(handshakeErrand), s.idle))
	}
	soonest := s.soonest
	if !mover { // the longer nobody has got in, the less likely a seat is to be free soon
		const slowest = 6 * time.Second // which still gives a signal within 10 s
		if r.errands.closedAt.IsZero() || !full {
			r.errands.closedAt = now
		}
		soonest = max(soonest, min(now.Sub(r.errands.closedAt)/2, slowest))
	}
	wait := min(max(next.Sub(now)+step, soonest), s.latest)
	*next = now.Add(wait)
	return wait
}

// Packet books a lone one that has no turn, and returns how long it should wait. Thousands can fall due at one moment.
func (r *Room) Packet(now time.Time) (wait time.Duration) {
	wait = min(max(r.errands.packets.Sub(now), 0), longestPacketWait)
	r.errands.packets = now.Add(wait + r.portTime(1))
	if wait < egress.TimerGrain {
		return 0
	}
	return wait
}

// Sign counts a sign of life or the answer to a question. Neither can wait.
func (r *Room) Sign(now time.Time) { r.note(packetErrand, now) }

// SignSpacing is the least mean time between two signs of life.
func (r *Room) SignSpacing() time.Duration {
	return max(over(r.portTime(1), signShare), time.Second/mostSigns)
}

// Padded returns the bits for which a write of so many holds the port: a packet's at least, as far as the viewers leave it the time.
func (r *Room) Padded(bits float64) float64 {
	if bits >= packetBits {
		return bits
	}
	pace := r.port().Pace()
	return max(bits, min(pace*r.portTime(1).Seconds(), bits*pace/max(r.egress.Load.Least, 1)))
}
