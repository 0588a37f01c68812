package bbr

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	mbit  = 125_000 // bytes a second
	group = 750_000 // 2 s at 3 Mbit/s
	ms    = time.Millisecond
)

// path is a bottleneck with a queue, in virtual time, and a sender on it.
type path struct {
	rate        float64
	rtt, buffer time.Duration
	loss        float64
	marks       bool    // it marks packets that have queued for 5 ms
	marking     float64 // the share that it marks at random
	polices     bool    // buffer is a token bucket, and nothing waits
	rival       float64 // the rate of another flow, which heeds no loss
	greed       float64 // if set, that flow takes what the sender leaves of so many times the line, and at least half
	share       float64 // the rate at which the sender has lately sent
	owed        float64 // bytes that it has yet to send

	sender     *Sender
	dice       *rand.Rand
	now, free  time.Duration // free is when the queue empties
	flying     []outcome
	number     int64
	sent, lost int
	queued     time.Duration // in all
}

type outcome struct {
	number       int64
	at           time.Duration
	lost, marked bool
}

// send returns how long it takes until size bytes are acknowledged, and then idles for the rest of period.
func (p *path) send(size int, period time.Duration) time.Duration {
	if p.sender == nil {
		p.sender, p.dice, p.now = New(p.rtt), rand.New(rand.NewPCG(1, 2)), time.Hour
	}
	began := p.now
	for left := size / packet; left > 0 || len(p.flying) > 0; p.now += ms / 4 {
		p.compete(ms / 4)
		for ; len(p.flying) > 0 && p.flying[0].at <= p.now; p.flying = p.flying[1:] {
			switch o := p.flying[0]; {
			case o.lost:
				p.sender.OnLost(o.number)
				p.lost++
				left++
			case o.marked:
				p.sender.OnMarked(1)
				fallthrough
			default:
				p.sender.OnAcked(p.now, o.number, packet)
			}
		}
		for ; p.sender.CanSend(int64(len(p.flying)*packet)) && p.sender.HasBudget(p.now) && left > 0; left-- {
			p.transmit()
		}
	}
	took := p.now - began
	p.now = max(p.now, began+period)
	return took
}

func (p *path) compete(during time.Duration) {
	if p.share -= p.share * during.Seconds(); p.greed > 0 {
		p.rival = max(p.greed*p.rate-p.share, p.rate/2) * p.dice.ExpFloat64() // an even flow would lock the sender out
	}
	for p.owed += p.rival * during.Seconds(); p.owed >= packet; p.owed -= packet {
		if p.free-p.now <= p.buffer {
			p.free = max(p.free, p.now) + time.Duration(packet/p.rate*float64(time.Second))
		}
	}
}

func (p *path) transmit() {
	p.number++
	p.sent++
	p.share += packet
	p.sender.OnSent(p.now, p.number, packet)
	wait := max(p.free-p.now, 0)
	p.queued += wait
	if wait <= p.buffer {
		p.free = p.now + wait + time.Duration(packet/p.rate*float64(time.Second))
	}
	o := outcome{p.number, p.free + p.rtt, wait > p.buffer || p.dice.Float64() < p.loss, p.marks && wait > 5*ms || p.marking > 0 && p.dice.Float64() < p.marking}
	if p.polices {
		o.at = p.now + p.rtt
	}
	p.flying = append(p.flying, o)
}

// use is the share of the path's rate that ten seconds' worth of bytes gets.
func (p *path) use() float64 { return 10 / p.send(int(10*p.rate), 0).Seconds() }

func TestGroupsCrossLossyLinesAtTheirRate(t *testing.T) {
	for _, rate := range []float64{4, 6, 12, 30, 100, 1000} {
		for _, rtt := range []time.Duration{ms, 30 * ms, 80 * ms} {
			for _, loss := range []float64{0, 0.01, 0.02} {
				p := path{rate: rate * mbit, rtt: rtt, buffer: 100 * ms, loss: loss}
				// A packet can be lost twice, and the first group has to find the rate too.
				limit := time.Duration(1.1*group/p.rate*float64(time.Second)) + 4*rtt + 10*ms
				for i := range 60 {
					if took := p.send(group, 2*time.Second); took > limit && (i > 0 || took > limit+3*rtt) {
						t.Errorf("%v Mbit/s, %v, loss %v: group %d took %v, over %v", rate, rtt, loss, i, took, limit)
					}
				}
			}
		}
	}
}

// Batches fit the receiver's queue, and so leave the sender in its startup. The whole group after a failover does not fit.
func TestASecondCopyDoesNotOverflowANearbyReceiver(t *testing.T) {
	const rate, queue = 1500 * mbit, 256 * packet
	p := path{rate: rate, rtt: ms / 4, buffer: time.Second * queue / rate}
	for range 30 {
		p.send(group/6, 333*ms)
	}
	if took := p.send(group, 0); p.lost > 0 || took > 6*ms {
		t.Errorf("it took %v, and %d packets were lost", took, p.lost)
	}
}

func TestAFullPathIsUsedAndNotFlooded(t *testing.T) {
	for name, p := range map[string]*path{
		"bloated buffer": {buffer: 5 * time.Second},
		"shallow buffer": {buffer: 15 * ms},
		"ECN":            {buffer: 5 * time.Second, marks: true},
	} {
		p.rate, p.rtt = 20*mbit, 50*ms
		for range 6 {
			if use := p.use(); use < 0.8 {
				t.Errorf("%s: %.2f of the path is used", name, use)
			}
		}
		if wait, loss := p.queued/time.Duration(p.sent), float64(p.lost)/float64(p.sent); wait > p.rtt || loss > 0.03 {
			t.Errorf("%s: a packet queues for %v, and %.3f are lost", name, wait, loss)
		}
	}
}

func TestTheSenderFollowsAPathThatChanges(t *testing.T) {
	p := path{rate: 100 * mbit, rtt: 20 * ms, buffer: 50 * ms, loss: 0.01}
	p.use()
	p.rate, p.sent, p.lost = 5*mbit, 0, 0
	if p.use(); p.lost*4 > p.sent {
		t.Errorf("after a fall to a twentieth, %d of %d packets were lost", p.lost, p.sent)
	}
	p.rate = 100 * mbit
	if use := p.use(); use < 0.8 {
		t.Errorf("after a rise, %.2f of the path is used", use)
	}
	p.rtt = 200 * ms
	if p.use(); p.use() < 0.7 {
		t.Error("a longer route starves the sender")
	}
}

func TestGroupsKeepTheirPaceWhenTheRoundTripRises(t *testing.T) {
	for _, first := range []time.Duration{ms, 4 * ms, 10 * ms, 20 * ms, 30 * ms} {
		for before := 1; before <= 8; before++ {
			p := path{rate: 12.5 * mbit, rtt: first, buffer: 100 * ms}
			for range before {
				p.send(group, 2*time.Second)
			}
			p.rtt = 80 * ms
			for i := range 10 {
				if took := p.send(group, 2*time.Second); took > 1500*ms {
					t.Errorf("after %d groups at %v, group %d at 80 ms took %v", before, first, i, took)
				}
			}
		}
	}
}

func TestASilentPeerIsSentNoMoreUntilItAnswers(t *testing.T) {
	const batch = 80 // packets
	p := &path{rate: 1e9 / 8, rtt: 10 * ms, buffer: 100 * ms}
	p.send(20<<20, 2*time.Second)
	for range 10 { // a third of a second apart, and none is acknowledged
		for left, end := batch, p.now+333*ms; p.now < end; p.now += ms / 4 {
			for ; left > 0 && p.sender.CanSend(int64(len(p.flying)*packet)) && p.sender.HasBudget(p.now); left-- {
				p.transmit()
			}
		}
	}
	if len(p.flying) != batch {
		t.Errorf("%d packets are held for it, in a window of %d", len(p.flying), p.sender.Window()/packet)
	}
	if took := p.send(750_000, 0); took > 100*ms {
		t.Errorf("once it answered, a group took %v", took)
	}
}

func TestBurstsFitTheQueueOfASlowLine(t *testing.T) {
	for rate, size := range map[float64]int{0.3: 16_000, 0.9: 117_000} {
		p := path{rate: rate * mbit, rtt: 80 * ms, buffer: 100 * ms}
		for i := range 30 {
			if i == 5 {
				p.sent, p.lost = 0, 0
			}
			p.send(size, 2*time.Second)
		}
		if p.lost*50 > p.sent {
			t.Errorf("at %v Mbit/s, %d of %d packets are lost", rate, p.lost, p.sent)
		}
	}
}

// Parts that are sent ahead seldom fill a round, so they cannot win back a rate that was cut.
func TestAGroupCrossesALossyLineAtItsRateAfterManyShortWrites(t *testing.T) {
	p := path{rate: 12 * mbit, rtt: 80 * ms, buffer: 100 * ms, loss: 0.02}
	p.send(group, 2*time.Second)
	var took []time.Duration
	for range 100 {
		for range 18 {
			p.send(group/6, 333*ms)
		}
		took = append(took, p.send(group, 2*time.Second))
	}
	if slices.Sort(took); took[90] > 720*ms {
		t.Errorf("one in ten takes %v", took[90])
	}
}
