package admit_test

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

const ms = time.Millisecond

func TestHandshakesGiveWayToOverdueSendsAndNewcomersAreRefused(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	// The network carries one group in a second.
	hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(8 * hubtest.FrameSize)}, func(r *hubtest.Rig) {
		if pause := r.Hub.HandshakePause(false); pause != 0 {
			r.Errorf("an idle relay rests %v between handshakes", pause)
		}
		r.Runnable.Store(6)
		if pause := r.Hub.HandshakePause(false); pause != 3*time.Millisecond {
			r.Errorf("with six goroutines waiting for its core it rests %v", pause)
		}
		r.Runnable.Store(0)
		sink, terms := r.SinkWith("video", hubtest.Period), lite.Terms{MaxLatency: 20 * time.Second}
		deliver := func(seq media.Seq, frame media.Frame) {
			sink.Deliver(&media.Group{Seq: seq, Born: time.Now(), Frames: []media.Frame{frame}, Size: len(frame)})
		}
		var last *hubtest.Client
		for range 6 {
			last = r.Connect(0, false)
			last.Watch("video", terms)
		}
		deliver(0, media.AppendFrame(nil, 0, nil)) // they are let in for this
		hubtest.Sleep(hubtest.Period)
		deliver(1, hubtest.Frame)
		hubtest.Sleep(500 * time.Millisecond)
		joiner := r.Connect(0, false)
		control := joiner.Watch("video", terms)
		hubtest.Sleep(time.Second)
		if pause := r.Hub.HandshakePause(true); pause != 20*time.Millisecond || r.Hub.HandshakePause(false) > 2*time.Millisecond {
			r.Errorf("a relay that is 1.5 s behind rests %v between handshakes", pause)
		}
		hubtest.Sleep(5 * time.Second)
		last.Expect("0:fin@0s 1:fin@7s")
		control.ExpectEnd("overloaded", 8*time.Second)
	})
}

func TestBusyCoresRefuseNewcomersUnlessTheirOwnHandshakesAreTheCause(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var spent atomic.Int64
	hubtest.Run(t, viewer.Options{CPU: func() time.Duration { return time.Duration(spent.Load()) }}, func(r *hubtest.Rig) {
		r.Sink("video")
		for _, step := range []struct {
			joins int
			busy  time.Duration // of each 2 s
			full  bool
		}{{1000, 1700 * ms, false}, {0, 1100 * ms, false}, {0, 1300 * ms, true}, {0, 0, false}} {
			for range 6 {
				for range step.joins {
					r.Connect(0, false).Close(0, "")
				}
				spent.Add(int64(step.busy))
				hubtest.Sleep(2 * time.Second)
			}
			if r.Hub.Busy(false) != step.full || r.Hub.Busy(true) {
				r.Errorf("after %+v: %+v", step, r.Hub.Stats())
			}
		}
	})
}

func TestASessionThatComesAndGoesIsSlowedAndCounted(t *testing.T) {
	hubtest.Run(t, viewer.Options{Capacity: 200 * hubtest.Bitrate}, func(r *hubtest.Rig) {
		sink, looper := r.Sink("video"), r.Connect(0, false)
		played := make(chan struct{})
		go func() {
			defer close(played)
			for seq := range media.Seq(8) {
				born := time.Now()
				time.Sleep(hubtest.Period)
				sink.Deliver(&media.Group{Seq: seq, Born: born, Frames: slices.Repeat([]media.Frame{hubtest.Frame}, hubtest.Frames), Size: hubtest.Frames * len(hubtest.Frame)})
			}
		}()
		loopUntil := func(end time.Duration) (groups uint64) {
			before := r.Hub.Stats().Groups
			for time.Since(r.Start) < end {
				if control := looper.Watch("video", lite.Terms{}); control.Leave != nil {
					control.Leave()
				}
				hubtest.Sleep(ms)
			}
			return r.Hub.Stats().Groups - before
		}
		hubtest.Sleep(2 * hubtest.Period)
		loopUntil(10 * time.Second)
		drawn := float64(loopUntil(10*time.Second+hubtest.Period)) / 200
		if taken := 1 - r.Hub.Stats().Headroom; drawn < 0.1 || drawn > 0.25 || taken < drawn || r.Hub.Busy(false) {
			r.Errorf("it draws %.2f of the capacity, and is counted for %.2f", drawn, taken)
		}
		<-played
	})
}

func TestTimestampsThatCountFramesDoNotFillTheRelay(t *testing.T) {
	hubtest.Run(t, viewer.Options{Capacity: 100 * hubtest.Bitrate}, func(r *hubtest.Rig) {
		sink := r.SinkWith("video", 10*time.Microsecond)
		control := r.Connect(0, false).Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 3)
		if s := r.Hub.Stats(); control.End != "" || s.Headroom < 0.98 || s.Headroom == 1 {
			r.Errorf("the subscription ended with %q: %+v", control.End, s)
		}
	})
}

func TestRefusalsTakeNoneOfThePortsTime(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4)) // so that one runner looks at the port while another refuses
	hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(10 * hubtest.Bitrate)}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		for range 2000 {
			r.Connect(0, false).Watch("video", lite.Terms{})
		}
		hubtest.Play(sink, 0, 0)
		hubtest.Sleep(hubtest.Period / 2) // the four who fit need 0.8 s
		if s := r.Hub.Stats(); s.Refused != 1996 || s.Groups != 4 {
			r.Errorf("some wait for a port that is idle: %+v", s)
		}
	})
}

func TestHandshakesDoNotGiveWayToOtherNewcomers(t *testing.T) {
	hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(10 * hubtest.Bitrate)}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		for range 4 {
			r.Connect(0, false).Watch("video", lite.Terms{})
		}
		hubtest.Play(sink, 0, 0)
		if hubtest.Sleep(300 * ms); r.Hub.Stats().Groups == 4 || r.Hub.HandshakePause(true) != 0 {
			r.Errorf("it rests %v: %+v", r.Hub.HandshakePause(true), r.Hub.Stats())
		}
	})
}

// The slow start begins at 100 Mbit/s, and the viewer who passes that is let in too.
func TestTurnsOnManyCoresDoNotSlipPastTheSlowStartTogether(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(32))
	for range 50 {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			sink := r.Sink("video")
			for range 200 {
				r.Connect(0, false).Watch("video", lite.Terms{})
			}
			if hubtest.Play(sink, 0, 0); r.Hub.Stats().Groups != 34 {
				r.Errorf("%d viewers of 3 Mbit/s got in at once", r.Hub.Stats().Groups)
			}
		})
	}
}
