package bbr

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestGroupsKeepTimeBehindAShortQueueOrAPolicer(t *testing.T) {
	for _, polices := range []bool{false, true} {
		for _, rate := range []float64{6, 12, 20, 50, 200} {
			for _, rtt := range []time.Duration{5 * ms, 40 * ms, 80 * ms} {
				for _, depth := range []float64{3000, 6000, 10_000, 20_000, 60_000, 300_000} {
					p := path{rate: rate * mbit, rtt: rtt, buffer: time.Duration(depth / (rate * mbit) * float64(time.Second)), polices: polices}
					var worst time.Duration
					for i := range 60 {
						if took := p.send(group, 2*time.Second); i > 0 {
							worst = max(worst, took)
						}
					}
					mostLost := 0.15
					if polices {
						mostLost = 1.0 / 3 // each group begins with a full bucket, which passes for a fast path
					}
					if loss := float64(p.lost) / float64(p.sent); worst > 1600*ms || loss > mostLost {
						t.Errorf("%v Mbit/s, %v, %v bytes, policer %v: a group took %v, and %.2f of the packets were lost", rate, rtt, depth, polices, worst, loss)
					}
				}
			}
		}
	}
}

func TestTheRateReturnsWhenHeavyLossEnds(t *testing.T) {
	for _, loss := range []float64{0.1, 0.3, 0.5, 0.8} {
		for _, lasts := range []time.Duration{time.Second, 4 * time.Second, 20 * time.Second} {
			p := path{rate: 12 * mbit, rtt: 80 * ms, buffer: 100 * ms}
			for range 5 {
				p.send(group, 2*time.Second)
			}
			p.loss = loss
			for end := p.now + lasts; p.now < end; {
				p.send(group/10, 0)
			}
			p.loss = 0
			if took := p.send(group, 2*time.Second); took > 2500*ms {
				t.Errorf("after a loss of %v for %v, a group took %v", loss, lasts, took)
			}
		}
	}
}

func TestTheRateReturnsAfterADip(t *testing.T) {
	p := path{rate: 12 * mbit, rtt: 80 * ms, buffer: 100 * ms}
	p.send(group, 2*time.Second)
	p.rate = 0.5 * mbit
	p.send(group/3, 0)
	p.rate = 12 * mbit
	if took := p.send(group, 0); took > 2500*ms {
		t.Errorf("a group took %v", took)
	}
}

func TestGroupsKeepTimeUnderSteadyHeavyLoss(t *testing.T) {
	p := path{rate: 12 * mbit, rtt: 80 * ms, buffer: 100 * ms, loss: 0.15}
	for i := range 30 {
		if took := p.send(group, 2*time.Second); i > 3 && took > 2*time.Second {
			t.Errorf("group %d took %v", i, took)
		}
	}
}

// They seldom fill a round, so few of their samples show the path's rate.
func TestPartsThatAreSentAheadKeepUpThroughHeavyLoss(t *testing.T) {
	for seed := range uint64(40) {
		p := path{rate: 12 * mbit, rtt: 80 * ms, buffer: 100 * ms}
		p.send(group, 2*time.Second)
		p.loss, p.dice = 0.3, rand.New(rand.NewPCG(seed, 0))
		for end := p.now + 4*time.Second; p.now < end; {
			p.send(group/6, 333*ms)
		}
		if p.sender.rate < 2*mbit {
			t.Errorf("seed %d: the rate has fallen to %.1f Mbit/s", seed, p.sender.rate/mbit)
		}
	}
}

func TestAFewMarksCostNoMoreThanAsManyLosses(t *testing.T) {
	marked, lossy := path{rate: 50 * mbit, rtt: 150 * ms, buffer: 100 * ms, marking: 0.02}, path{rate: 50 * mbit, rtt: 150 * ms, buffer: 100 * ms, loss: 0.02}
	if got, want := marked.use(), lossy.use(); got < 0.95*want {
		t.Errorf("%.2f of the path is used with marks, and %.2f with losses", got, want)
	}
}

func TestPacketsThatAreAllLostAreForgotten(t *testing.T) {
	s, now := New(ms), time.Hour
	for number := range int64(10_000) {
		now += ms
		s.CanSend(packet) // the one before is still in flight
		s.OnSent(now, number+1, packet)
		s.OnLost(number)
	}
	if len(s.flights) > 2 {
		t.Errorf("%d flights are kept for one packet", len(s.flights))
	}
}

func TestASpareWhoseFirstGroupMeetsAJamStartsUpAgain(t *testing.T) {
	for seed := range uint64(20) {
		p := path{rate: 30 * mbit, rtt: 80 * ms, buffer: 100 * ms}
		p.send(packet, time.Second)
		p.loss, p.dice = 0.6, rand.New(rand.NewPCG(seed, 0))
		p.send(20*packet, time.Second)
		p.loss = 0.01
		if took := p.send(group, 0); took > 2*time.Second {
			t.Errorf("seed %d: a group took %v", seed, took)
		}
	}
}

func TestGroupsKeepTimeBesideADownloadThatHeedsNoLoss(t *testing.T) {
	knownbug.Always(t, `group \d+ took`)
	p := path{rate: 10 * mbit, rtt: 40 * ms, buffer: 12 * ms, rival: 9.5 * mbit}
	for i := range 20 {
		if took := p.send(group, 2*time.Second); took > 2*time.Second {
			t.Fatalf("group %d took %v", i, took)
		}
	}
}

// The kernel's BBR keeps a short queue or a policer so overloaded, whatever the viewer gives up.
func TestMostGroupsKeepTimeBesideADownloadThatTakesWhatIsLeft(t *testing.T) {
	late, groups := 0, 0
	for _, polices := range []bool{false, true} {
		for _, buffer := range []time.Duration{12 * ms, 40 * ms} {
			for _, greed := range []float64{1.05, 1.1} {
				p := path{rate: 10 * mbit, rtt: 40 * ms, buffer: buffer, polices: polices, greed: greed}
				for range 40 {
					if groups++; p.send(group, 2*time.Second) > 2*time.Second {
						late++
					}
				}
				if p.lost*3 > p.sent {
					t.Errorf("%v, policer %v, overloaded %v times: %d of %d packets were lost", buffer, polices, greed, p.lost, p.sent)
				}
			}
		}
	}
	if late*4 > groups {
		t.Errorf("%d of %d groups were late", late, groups)
	}
}

// Short bursts cost the relay many times the CPU, and a spell of loss at its own port shortens those of all its viewers.
func TestBurstsAreLongAgainWithinAMinuteOfASpellOfLoss(t *testing.T) {
	p := path{rate: 50 * mbit, rtt: 20 * ms, buffer: 100 * ms}
	p.send(group, 2*time.Second)
	p.loss = 0.3
	if p.send(2*group, 2*time.Second); p.sender.burst > 4*packet {
		t.Fatalf("the loss left bursts of %.0f", p.sender.burst)
	}
	p.loss = 0
	for range 180 {
		p.send(group/6, 333*ms)
	}
	if p.sender.burst < maxBurst {
		t.Errorf("after a minute they are %.0f", p.sender.burst)
	}
}

// A viewer that waits for a channel is sent only signs of life, and so is a spare. Going slower would save none of those.
func TestLostSignsOfLifeDoNotSlowTheFirstGroup(t *testing.T) {
	first := func(seed uint64, loss, marking float64) time.Duration {
		p := path{rate: 12 * mbit, rtt: 80 * ms, buffer: 100 * ms}
		p.send(packet, 200*ms)
		p.loss, p.marking, p.dice = loss, marking, rand.New(rand.NewPCG(seed, 0))
		for range 150 {
			p.send(packet, 200*ms)
		}
		p.loss, p.marking = 0, 0
		return p.send(group, 0)
	}
	clean := first(0, 0, 0)
	for seed := range uint64(100) {
		for _, share := range []float64{0.01, 0.03, 0.2} {
			if lossy, marked := first(seed, share, 0), first(seed, 0, share); max(lossy, marked) > clean*11/10 {
				t.Fatalf("seed %d: the group took %v after a loss of %v, %v after as many marks, and %v after neither", seed, lossy, share, marked, clean)
			}
		}
	}
}
