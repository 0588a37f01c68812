package send

import (
	"context"
	"net/netip"
	"time"

	"github.com/hitless/hitless/internal/core/egress"
	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/session/admit"
	"github.com/hitless/hitless/internal/session/fanout"
	"github.com/hitless/hitless/internal/transport"
	"github.com/hitless/hitless/internal/transport/socket"
)

// watchLosses is for a relay whose port's rate is not set. While groups are being lost, it looks for a limit that the viewers share.
func (s *Sender) watchLosses(ctx context.Context) {
	const (
		period = 2 * time.Second
		few    = 16   // one group in so many may be lost to viewers' own lines
		most   = 4000 // subscriptions: each sample costs a system call, and so many give probes enough
	)
	var before Counts
	var arrivals arrivals
	for inDoubt := false; ; {
		step := period
		if inDoubt {
			step = egress.SampleEvery
		}
		for range period / step {
			select {
			case <-ctx.Done():
				return
			case <-time.After(step):
			}
			if inDoubt {
				arrivals.sample(s)
			} else {
				arrivals.forget()
			}
		}
		counts := s.Counts()
		well := few*(counts.Stale-before.Stale) < counts.Groups-before.Groups
		s.Gate.Meter.Locked(func(r *room.Room, now time.Time) { inDoubt = r.Carried(well, now) && s.Subscriptions() <= most })
		before = counts
	}
}

// arrivals follows what reaches each viewer.
type arrivals struct {
	at       time.Time
	progress map[*Peer]transport.Progress
	sharing  egress.Sharing[*Peer]
}

func (a *arrivals) forget() { *a = arrivals{} }

// sample tells the Room what has arrived since the last call.
func (a *arrivals) sample(s *Sender) {
	total, busy := a.read(s)
	shared := a.sharing.Sample(total, busy)
	if len(busy) == 0 || onOneLine(busy) {
		return
	}
	s.Gate.Meter.Locked(func(r *room.Room, now time.Time) { r.Queued(total, now) })
	if shared > 0 {
		var sharers []*admit.Party
		for peer := range a.sharing.Sharers() {
			sharers = append(sharers, peer.Party)
		}
		s.Gate.Overfilled(shared, sharers)
		a.forget()
	}
}

// read returns what egress.Sharing.Sample takes.
func (a *arrivals) read(s *Sender) (total float64, busy map[*Peer]float64) {
	const backlog = 3000 // bytes; less is a notice or an end
	before, span := a.progress, time.Since(a.at).Seconds()
	a.at, a.progress = time.Now(), map[*Peer]transport.Progress{}
	s.Tracks.Each(func(t *fanout.Track, _ int) {
		audienceOf(t).each(func(sub *Subscription) { a.progress[sub.peer] = transport.Progress{} })
	})
	for peer, was := range before {
		if was.InFlight > 0 && peer.Session.Context().Err() == nil { // its bytes outlast its subscriptions
			a.progress[peer] = was
		}
	}
	busy = map[*Peer]float64{}
	for peer := range a.progress {
		is := peer.Session.Progress()
		a.progress[peer] = is
		if was, known := before[peer]; known && is.Arrived >= was.Arrived {
			rate := 8 * float64(is.Arrived-was.Arrived) / span
			if total += rate; min(was.InFlight, is.InFlight) >= backlog {
				busy[peer] = rate
			}
		}
	}
	return total, busy
}

// testbeds are the addresses that RFC 2544 sets aside, and drills use. They are no more public than private ones.
var testbeds = netip.MustParsePrefix("198.18.0.0/15")

// onOneLine reports whether most of the peers have one public address, as an office's do. A private one may be a balancer's.
func onOneLine(peers map[*Peer]float64) bool {
	counts := map[netip.Prefix]int{}
	for peer := range peers {
		from, _ := netip.ParseAddrPort(peer.Session.RemoteAddr().String()) // any other is not public
		if ip := from.Addr().Unmap(); ip.IsGlobalUnicast() && !ip.IsPrivate() && !testbeds.Contains(ip) {
			line := socket.Subscriber(ip)
			if counts[line]++; 2*counts[line] > len(peers) {
				return true
			}
		}
	}
	return false
}
