package viewer_test

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

// uplink is a queue that every viewer's packets share.
type uplink struct {
	mu      sync.Mutex
	rate    float64       // bit/s; 0 is unlimited
	depth   time.Duration // of the queue, beyond which it drops; 0 is unlimited
	segment int           // the packets' size that connections report
	dropped int
	free    time.Time
	longest time.Duration // that anything has queued
}

// carry returns when size bytes will have passed, or the zero time if they are dropped.
func (u *uplink) carry(size int) time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	if u.rate == 0 {
		return now
	}
	if u.free.Before(now) {
		u.free = now
	}
	if u.depth > 0 && u.free.Sub(now) > u.depth {
		u.dropped++
		return time.Time{}
	}
	u.free = u.free.Add(time.Duration(8 * float64(size) / u.rate * float64(time.Second)))
	u.longest = max(u.longest, u.free.Sub(now))
	return u.free
}

func (u *uplink) takeLongest() time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	defer func() { u.longest = 0 }()
	return u.longest
}

// sendPackets needs the client's lock. Only the first two packets of a write are followed.
func (c *client) sendPackets(size int) {
	through := c.rig.uplink.carry(size)
	if through.IsZero() {
		through = time.Now().Add(210 * time.Millisecond)
		c.lost++
	}
	if c.acks = append(c.acks, through); size > 1448 {
		c.acks = append(c.acks, through)
	}
}

func (c *client) Progress() (p transport.Progress) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p.Lost, p.Segment = c.lost, c.rig.uplink.segment
	for _, at := range c.acks {
		if p.Sent++; !c.deaf && !at.Add(c.ackDelay).After(time.Now()) {
			p.Answered++
		}
	}
	return p
}

const smallSize = 5000

// inCrowd runs f with viewers who get small groups through an uplink that takes so
// many of them a second. The cores, for which Egress stands in, manage 10,000.
func inCrowd(t *testing.T, groupsPerSecond float64, f func(r *rig, join func(n int) []*client, play func(n int))) {
	t.Helper()
	var lulls atomic.Int64
	inRig(t, viewer.Options{Egress: 8 * smallSize * 10_000, Lull: func() { lulls.Add(1) }}, func(r *rig) {
		r.lulls = &lulls
		r.uplink.rate = 8 * smallSize * groupsPerSecond
		sink, seq := r.sinkWith("video", period), media.Seq(0)
		small := media.Frame(media.AppendFrame(nil, 0, make([]byte, smallSize)))
		f(r, func(n int) (joined []*client) {
			for range n {
				c := r.connect(0, false)
				c.subscribe("video", lite.Terms{})
				c.subscribe(lite.NoticeTrack, lite.Terms{})
				joined = append(joined, c)
			}
			return joined
		}, func(n int) {
			for range n {
				sink.Deliver(&media.Group{Seq: seq, Born: time.Now(), Frames: []media.Frame{small}, Size: len(small)})
				seq++
				sleep(period)
			}
		})
	})
}

func TestBurstsArePacedToWhatTheNetworkTakes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // runners that race pick other probes in each run
	inCrowd(t, 2500, func(r *rig, join func(int) []*client, play func(int)) {
		join(1000) // unpaced, they would queue for 300 ms
		play(6)
		r.uplink.takeLongest()
		play(10)
		if queued, s := r.uplink.takeLongest(), r.hub.Stats(); queued > 50*time.Millisecond || s.Window > 500*time.Millisecond || r.hub.Busy(false) {
			r.Errorf("packets queued for %v: %+v", queued, s)
		}

		r.uplink.rate *= 2
		play(10)
		if s := r.hub.Stats(); s.Window > 250*time.Millisecond {
			r.Errorf("a faster network went unused: %+v", s)
		}
	})
}

func TestAFullNetworkRefusesNewcomersFirst(t *testing.T) {
	inCrowd(t, 1000, func(r *rig, join func(int) []*client, play func(int)) {
		for range 40 {
			join(50)
			play(2)
		}
		s := r.hub.Stats()
		if s.Subscriptions < 500 || s.Subscriptions > 850 || s.Stale != 0 || s.Refused == 0 || r.hub.Room() > 0.05 || r.hub.Busy(true) {
			r.Errorf("of 2,000 viewers, on a network that takes 800 in time: %+v", s)
		}
	})
}

func TestViewersWhoHaveGoneSlowNobodyElse(t *testing.T) {
	inCrowd(t, 0, func(r *rig, join func(int) []*client, play func(int)) {
		for _, c := range join(1000)[:900] {
			c.deaf = true
		}
		play(10)
		if s := r.hub.Stats(); s.Window > 110*time.Millisecond || r.hub.Busy(false) {
			r.Errorf("with most viewers gone silent: %+v", s)
		}
	})
}

func TestViewersPoorLinesSlowNobodyElse(t *testing.T) {
	inCrowd(t, 0, func(r *rig, join func(int) []*client, play func(int)) {
		for i, c := range join(1000) {
			c.ackDelay = time.Duration(i%3) * 100 * time.Millisecond
		}
		play(10)
		if s := r.hub.Stats(); s.Window > 110*time.Millisecond || r.hub.Busy(false) {
			r.Errorf("with two thirds of the viewers on congested lines: %+v", s)
		}
	})
}

func TestAChanceRunOfPoorLinesCostsTheNextBurstNothing(t *testing.T) {
	inCrowd(t, 0, func(r *rig, join func(int) []*client, play func(int)) {
		viewers, random := join(1000), rand.New(rand.NewPCG(1, 2))
		for burst := range 20 {
			for _, c := range viewers {
				c.ackDelay = time.Duration((random.IntN(12)+7)/8) * 100 * time.Millisecond // 0, 100 or 200 ms
			}
			if play(1); r.hub.Stats().Window > 110*time.Millisecond {
				r.Errorf("burst %d, with most viewers on congested lines: %+v", burst, r.hub.Stats())
			}
		}
	})
}

func TestAFullNetworkIsSeenPastPoorLines(t *testing.T) {
	queuePastPoorLines(t, 250*time.Millisecond) // unpaced, 300 ms
}

func TestATrialOfThePaceEndsSoonDespitePoorLines(t *testing.T) {
	knownbug.Sometimes(t, `packets queued for (1\d\d|2[0-4]\d)(\.\d+)?ms`)
	queuePastPoorLines(t, 100*time.Millisecond)
}

// queuePastPoorLines checks the queue at a full port, where half of the viewers answer late whatever the pace.
func queuePastPoorLines(t *testing.T, most time.Duration) {
	t.Helper()
	inCrowd(t, 2500, func(r *rig, join func(int) []*client, play func(int)) {
		for i, c := range join(1000) {
			c.ackDelay = time.Duration(i%2) * 100 * time.Millisecond
		}
		play(6)
		r.uplink.takeLongest()
		play(10)
		if queued := r.uplink.takeLongest(); queued > most {
			r.Errorf("packets queued for %v: %+v", queued, r.hub.Stats())
		}
	})
}

func TestSignsOfLifeAreRationed(t *testing.T) {
	inCrowd(t, 0, func(r *rig, join func(int) []*client, play func(int)) {
		const viewers, stall = 6000, 6
		c := join(viewers)[0]
		play(3)
		before := len(c.notices())
		sleep(stall * time.Second)
		if signs := (len(c.notices()) - before) * viewers / stall; signs == 0 || signs > 10_000 {
			r.Errorf("%d signs of life a second", signs)
		}
	})
}

func TestARelayThatIsCutOffRefusesMovers(t *testing.T) {
	inCrowd(t, 0, func(r *rig, join func(int) []*client, play func(int)) {
		join(300)
		play(2)
		for _, c := range []port.Condition{port.CutOff, port.Flowing} {
			r.sink("video").Signal(c, "scripted")
			sleep(100 * time.Millisecond)
			if r.hub.Busy(true) != (c == port.CutOff) {
				r.Errorf("in condition %d, Busy is %v", c, r.hub.Busy(true))
			}
		}
	})
}

func TestEachBurstIsFollowedByOneLull(t *testing.T) {
	inCrowd(t, 0, func(r *rig, join func(int) []*client, play func(int)) {
		join(500)
		play(2)
		r.lulls.Store(0)
		if play(5); r.lulls.Load() != 5 {
			r.Errorf("%d lulls after 5 bursts", r.lulls.Load())
		}
	})
}

func TestAMistakenPaceKeepsNobodyOut(t *testing.T) {
	inCrowd(t, 0, func(r *rig, join func(int) []*client, play func(int)) {
		for _, c := range join(1000) {
			c.ackDelay = 60 * time.Millisecond // whatever the pace
		}
		for range 15 {
			if play(1); r.hub.Stats().Window > 520*time.Millisecond || r.hub.Busy(false) {
				r.Fatalf("with every viewer slow to answer: %+v", r.hub.Stats())
			}
		}
	})
}

func TestDelayedAnswersToLonePacketsAreNoJam(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink := r.sink("video")
		for range 250 {
			c := r.connect(0, true)
			c.ackDelay = 40 * time.Millisecond
			c.subscribe("video", lite.Terms{})
		}
		small := media.Frame(media.AppendFrame(nil, 50, make([]byte, 200)))
		for seq := range media.Seq(4) {
			g := &media.Group{Seq: seq, Born: time.Now()}
			sink.Open(seq, g.Born)
			for range 40 {
				sleep(period / 40)
				g.Frames, g.Size = append(g.Frames, small), g.Size+len(small)
				sink.Append(small)
			}
			sink.Deliver(g)
		}
		if s := r.hub.Stats(); s.Jam > 0 || s.Groups == 0 {
			r.Errorf("%+v", s)
		}
	})
}

// With jumbo frames a thin group is a lone packet, whose answer waits for the viewer. Viewers who
// share a machine, as behind a proxy, read the later the further into a burst they are.
func TestSlowReadersOfLonePacketsAreNoFullPort(t *testing.T) {
	inCrowd(t, 1000, func(r *rig, join func(int) []*client, play func(int)) {
		r.uplink.segment = 8948
		join(1500)
		play(8)
		if s := r.hub.Stats(); s.Refused > 0 || s.Window > 200*time.Millisecond || r.hub.Busy(false) {
			r.Errorf("%+v", s)
		}
	})
}

func TestBurstsArePacedToAQueueThatIsTooShortToDelayThem(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	inCrowd(t, 4000, func(r *rig, join func(int) []*client, play func(int)) {
		r.uplink.depth = 10 * time.Millisecond
		join(1000) // unpaced, half of each burst would be dropped
		play(5)
		r.uplink.dropped = 0
		play(20)
		if s := r.hub.Stats(); r.uplink.dropped > 20*1000/25 || s.Window > 400*time.Millisecond || r.hub.Busy(false) {
			r.Errorf("%d of 20,000 groups were dropped: %+v", r.uplink.dropped, s)
		}
	})
}
