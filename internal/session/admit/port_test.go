package admit_test

import (
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

const smallSize = 5000

// inCrowd runs f with viewers who get small groups through an uplink that takes so
// many of them a second. The cores, for which Egress stands in, manage 10,000.
func inCrowd(t *testing.T, groupsPerSecond float64, f func(r *hubtest.Rig, join func(n int) []*hubtest.Client, play func(n int))) {
	t.Helper()
	var lulls atomic.Int64
	hubtest.Run(t, viewer.Options{Egress: 8 * smallSize * 10_000, Lull: func() { lulls.Add(1) }}, func(r *hubtest.Rig) {
		r.Lulls = &lulls
		r.Uplink.Rate = 8 * smallSize * groupsPerSecond
		sink, seq := r.SinkWith("video", hubtest.Period), media.Seq(0)
		small := media.Frame(media.AppendFrame(nil, 0, make([]byte, smallSize)))
		f(r, func(n int) (joined []*hubtest.Client) {
			for range n {
				c := r.Connect(0, false)
				c.Watch("video", lite.Terms{})
				c.Watch(lite.NoticeTrack, lite.Terms{})
				joined = append(joined, c)
			}
			return joined
		}, func(n int) {
			for range n {
				sink.Deliver(&media.Group{Seq: seq, Born: time.Now(), Frames: []media.Frame{small}, Size: len(small)})
				seq++
				hubtest.Sleep(hubtest.Period)
			}
		})
	})
}

func TestBurstsArePacedToWhatTheNetworkTakes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // runners that race pick other probes in each run
	inCrowd(t, 2500, func(r *hubtest.Rig, join func(int) []*hubtest.Client, play func(int)) {
		join(1000) // unpaced, they would queue for 300 ms
		play(6)
		r.Uplink.TakeLongest()
		play(10)
		if queued, s := r.Uplink.TakeLongest(), r.Hub.Stats(); queued > 50*time.Millisecond || s.Window > 500*time.Millisecond || r.Hub.Busy(false) {
			r.Errorf("packets queued for %v: %+v", queued, s)
		}

		r.Uplink.Rate *= 2
		play(10)
		if s := r.Hub.Stats(); s.Window > 250*time.Millisecond {
			r.Errorf("a faster network went unused: %+v", s)
		}
	})
}

func TestAFullNetworkRefusesNewcomersFirst(t *testing.T) {
	inCrowd(t, 1000, func(r *hubtest.Rig, join func(int) []*hubtest.Client, play func(int)) {
		for range 40 {
			join(50)
			play(2)
		}
		s := r.Hub.Stats()
		if s.Subscriptions < 500 || s.Subscriptions > 850 || s.Stale != 0 || s.Refused == 0 || r.Hub.Room() > 0.05 || r.Hub.Busy(true) {
			r.Errorf("of 2,000 viewers, on a network that takes 800 in time: %+v", s)
		}
	})
}

func TestViewersWhoHaveGoneSlowNobodyElse(t *testing.T) {
	inCrowd(t, 0, func(r *hubtest.Rig, join func(int) []*hubtest.Client, play func(int)) {
		for _, c := range join(1000)[:900] {
			c.Deaf = true
		}
		play(10)
		if s := r.Hub.Stats(); s.Window > 110*time.Millisecond || r.Hub.Busy(false) {
			r.Errorf("with most viewers gone silent: %+v", s)
		}
	})
}

func TestViewersPoorLinesSlowNobodyElse(t *testing.T) {
	inCrowd(t, 0, func(r *hubtest.Rig, join func(int) []*hubtest.Client, play func(int)) {
		for i, c := range join(1000) {
			c.AckDelay = time.Duration(i%3) * 100 * time.Millisecond
		}
		play(10)
		if s := r.Hub.Stats(); s.Window > 110*time.Millisecond || r.Hub.Busy(false) {
			r.Errorf("with two thirds of the viewers on congested lines: %+v", s)
		}
	})
}

func TestAChanceRunOfPoorLinesCostsTheNextBurstNothing(t *testing.T) {
	inCrowd(t, 0, func(r *hubtest.Rig, join func(int) []*hubtest.Client, play func(int)) {
		viewers, random := join(1000), rand.New(rand.NewPCG(1, 2))
		for burst := range 20 {
			for _, c := range viewers {
				c.AckDelay = time.Duration((random.IntN(12)+7)/8) * 100 * time.Millisecond // 0, 100 or 200 ms
			}
			if play(1); r.Hub.Stats().Window > 110*time.Millisecond {
				r.Errorf("burst %d, with most viewers on congested lines: %+v", burst, r.Hub.Stats())
			}
		}
	})
}

func TestAFullNetworkIsSeenPastPoorLines(t *testing.T) {
	queuePastPoorLines(t, 250*time.Millisecond) // unpaced, 300 ms
}

func TestATrialOfThePaceEndsSoonDespitePoorLines(t *testing.T) {
	queuePastPoorLines(t, 100*time.Millisecond)
}

// queuePastPoorLines checks the queue at a full port, where half of the viewers answer late whatever the pace.
func queuePastPoorLines(t *testing.T, most time.Duration) {
	t.Helper()
	inCrowd(t, 2500, func(r *hubtest.Rig, join func(int) []*hubtest.Client, play func(int)) {
		for i, c := range join(1000) {
			c.AckDelay = time.Duration(i%2) * 100 * time.Millisecond
		}
		play(6)
		r.Uplink.TakeLongest()
		play(10)
		if queued := r.Uplink.TakeLongest(); queued > most {
			r.Errorf("packets queued for %v: %+v", queued, r.Hub.Stats())
		}
	})
}

func TestSignsOfLifeAreRationed(t *testing.T) {
	inCrowd(t, 0, func(r *hubtest.Rig, join func(int) []*hubtest.Client, play func(int)) {
		const viewers, stall = 6000, 6
		c := join(viewers)[0]
		play(3)
		before := len(c.Notices())
		hubtest.Sleep(stall * time.Second)
		if signs := (len(c.Notices()) - before) * viewers / stall; signs == 0 || signs > 10_000 {
			r.Errorf("%d signs of life a second", signs)
		}
	})
}

func TestARelayThatIsCutOffRefusesMovers(t *testing.T) {
	inCrowd(t, 0, func(r *hubtest.Rig, join func(int) []*hubtest.Client, play func(int)) {
		join(300)
		play(2)
		for _, c := range []contract.Condition{contract.CutOff, contract.Flowing} {
			r.Sink("video").Signal(c, "scripted")
			hubtest.Sleep(100 * time.Millisecond)
			if r.Hub.Busy(true) != (c == contract.CutOff) {
				r.Errorf("in condition %d, Busy is %v", c, r.Hub.Busy(true))
			}
		}
	})
}

func TestEachBurstIsFollowedByOneLull(t *testing.T) {
	inCrowd(t, 0, func(r *hubtest.Rig, join func(int) []*hubtest.Client, play func(int)) {
		join(500)
		play(2)
		r.Lulls.Store(0)
		if play(5); r.Lulls.Load() != 5 {
			r.Errorf("%d lulls after 5 bursts", r.Lulls.Load())
		}
	})
}

func TestAMistakenPaceKeepsNobodyOut(t *testing.T) {
	inCrowd(t, 0, func(r *hubtest.Rig, join func(int) []*hubtest.Client, play func(int)) {
		for _, c := range join(1000) {
			c.AckDelay = 60 * time.Millisecond // whatever the pace
		}
		for range 15 {
			if play(1); r.Hub.Stats().Window > 520*time.Millisecond || r.Hub.Busy(false) {
				r.Fatalf("with every viewer slow to answer: %+v", r.Hub.Stats())
			}
		}
	})
}

func TestDelayedAnswersToLonePacketsAreNoJam(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		for range 250 {
			c := r.Connect(0, true)
			c.AckDelay = 40 * time.Millisecond
			c.Watch("video", lite.Terms{})
		}
		small := media.Frame(media.AppendFrame(nil, 50, make([]byte, 200)))
		for seq := range media.Seq(4) {
			g := &media.Group{Seq: seq, Born: time.Now()}
			sink.Open(seq, g.Born)
			for range 40 {
				hubtest.Sleep(hubtest.Period / 40)
				g.Frames, g.Size = append(g.Frames, small), g.Size+len(small)
				sink.Append(small)
			}
			sink.Deliver(g)
		}
		if s := r.Hub.Stats(); s.Jam > 0 || s.Groups == 0 {
			r.Errorf("%+v", s)
		}
	})
}

// With jumbo frames a thin group is a lone packet, whose answer waits for the viewer. Viewers who
// share a machine, as behind a proxy, read the later the further into a burst they are.
func TestSlowReadersOfLonePacketsAreNoFullPort(t *testing.T) {
	inCrowd(t, 1000, func(r *hubtest.Rig, join func(int) []*hubtest.Client, play func(int)) {
		r.Uplink.Segment = 8948
		join(1500)
		play(8)
		if s := r.Hub.Stats(); s.Refused > 0 || s.Window > 200*time.Millisecond || r.Hub.Busy(false) {
			r.Errorf("%+v", s)
		}
	})
}

func TestBurstsArePacedToAQueueThatIsTooShortToDelayThem(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	inCrowd(t, 4000, func(r *hubtest.Rig, join func(int) []*hubtest.Client, play func(int)) {
		r.Uplink.Depth = 10 * time.Millisecond
		join(1000) // unpaced, half of each burst would be dropped
		play(5)
		r.Uplink.Dropped = 0
		play(20)
		if s := r.Hub.Stats(); r.Uplink.Dropped > 20*1000/25 || s.Window > 400*time.Millisecond || r.Hub.Busy(false) {
			r.Errorf("%d of 20,000 groups were dropped: %+v", r.Uplink.Dropped, s)
		}
	})
}
