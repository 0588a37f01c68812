package viewer_test

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestHandshakesGiveWayToOverdueSendsAndNewcomersAreRefused(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	// The network carries one group in a second.
	inRig(t, viewer.Options{Egress: egressFor(8 * frameSize)}, func(r *rig) {
		if pause := r.hub.HandshakePause(false); pause != 0 {
			r.Errorf("an idle relay rests %v between handshakes", pause)
		}
		r.runnable.Store(6)
		if pause := r.hub.HandshakePause(false); pause != 3*time.Millisecond {
			r.Errorf("with six goroutines waiting for its core it rests %v", pause)
		}
		r.runnable.Store(0)
		sink, terms := r.sinkWith("video", period), lite.Terms{MaxLatency: 20 * time.Second}
		deliver := func(seq media.Seq, frame media.Frame) {
			sink.Deliver(&media.Group{Seq: seq, Born: time.Now(), Frames: []media.Frame{frame}, Size: len(frame)})
		}
		var last *client
		for range 6 {
			last = r.connect(0, false)
			last.subscribe("video", terms)
		}
		deliver(0, media.AppendFrame(nil, 0, nil)) // they are let in for this
		sleep(period)
		deliver(1, frame)
		sleep(500 * time.Millisecond)
		joiner := r.connect(0, false)
		control := joiner.subscribe("video", terms)
		sleep(time.Second)
		if pause := r.hub.HandshakePause(true); pause != 20*time.Millisecond || r.hub.HandshakePause(false) > 2*time.Millisecond {
			r.Errorf("a relay that is 1.5 s behind rests %v between handshakes", pause)
		}
		sleep(5 * time.Second)
		last.expect("0:fin@0s 1:fin@7s")
		control.expectEnd("overloaded", 8*time.Second)
	})
}

func TestBusyCoresRefuseNewcomersUnlessTheirOwnHandshakesAreTheCause(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var spent atomic.Int64
	inRig(t, viewer.Options{CPU: func() time.Duration { return time.Duration(spent.Load()) }}, func(r *rig) {
		r.sink("video")
		for _, step := range []struct {
			joins int
			busy  time.Duration // of each 2 s
			full  bool
		}{{1000, 1700 * ms, false}, {0, 1100 * ms, false}, {0, 1300 * ms, true}, {0, 0, false}} {
			for range 6 {
				for range step.joins {
					r.connect(0, false).Close(0, "")
				}
				spent.Add(int64(step.busy))
				sleep(2 * time.Second)
			}
			if r.hub.Busy(false) != step.full || r.hub.Busy(true) {
				r.Errorf("after %+v: %+v", step, r.hub.Stats())
			}
		}
	})
}

func TestASessionThatComesAndGoesIsSlowedAndCounted(t *testing.T) {
	inRig(t, viewer.Options{Capacity: 200 * bitrate}, func(r *rig) {
		sink, looper := r.sink("video"), r.connect(0, false)
		played := make(chan struct{})
		go func() {
			defer close(played)
			for seq := range media.Seq(8) {
				born := time.Now()
				time.Sleep(period)
				sink.Deliver(&media.Group{Seq: seq, Born: born, Frames: slices.Repeat([]media.Frame{frame}, frames), Size: frames * len(frame)})
			}
		}()
		loopUntil := func(end time.Duration) (groups uint64) {
			before := r.hub.Stats().Groups
			for time.Since(r.start) < end {
				if control := looper.subscribe("video", lite.Terms{}); control.leave != nil {
					control.leave()
				}
				sleep(ms)
			}
			return r.hub.Stats().Groups - before
		}
		sleep(2 * period)
		loopUntil(10 * time.Second)
		drawn := float64(loopUntil(10*time.Second+period)) / 200
		if taken := 1 - r.hub.Stats().Headroom; drawn < 0.1 || drawn > 0.25 || taken < drawn || r.hub.Busy(false) {
			r.Errorf("it draws %.2f of the capacity, and is counted for %.2f", drawn, taken)
		}
		<-played
	})
}

func TestTimestampsThatCountFramesDoNotFillTheRelay(t *testing.T) {
	inRig(t, viewer.Options{Capacity: 100 * bitrate}, func(r *rig) {
		sink := r.sinkWith("video", 10*time.Microsecond)
		control := r.connect(0, false).subscribe("video", lite.Terms{})
		play(sink, 0, 3)
		if s := r.hub.Stats(); control.end != "" || s.Headroom < 0.98 || s.Headroom == 1 {
			r.Errorf("the subscription ended with %q: %+v", control.end, s)
		}
	})
}

func TestRefusalsTakeNoneOfThePortsTime(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4)) // so that one runner looks at the port while another refuses
	inRig(t, viewer.Options{Egress: egressFor(10 * bitrate)}, func(r *rig) {
		sink := r.sink("video")
		for range 2000 {
			r.connect(0, false).subscribe("video", lite.Terms{})
		}
		play(sink, 0, 0)
		sleep(period / 2) // the four who fit need 0.8 s
		if s := r.hub.Stats(); s.Refused != 1996 || s.Groups != 4 {
			r.Errorf("some wait for a port that is idle: %+v", s)
		}
	})
}

func TestHandshakesDoNotGiveWayToOtherNewcomers(t *testing.T) {
	inRig(t, viewer.Options{Egress: egressFor(10 * bitrate)}, func(r *rig) {
		sink := r.sink("video")
		for range 4 {
			r.connect(0, false).subscribe("video", lite.Terms{})
		}
		play(sink, 0, 0)
		if sleep(300 * ms); r.hub.Stats().Groups == 4 || r.hub.HandshakePause(true) != 0 {
			r.Errorf("it rests %v: %+v", r.hub.HandshakePause(true), r.hub.Stats())
		}
	})
}

// The slow start begins at 100 Mbit/s, and the viewer who passes that is let in too.
func TestTurnsOnManyCoresDoNotSlipPastTheSlowStartTogether(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(32))
	for range 50 {
		inRig(t, viewer.Options{}, func(r *rig) {
			sink := r.sink("video")
			for range 200 {
				r.connect(0, false).subscribe("video", lite.Terms{})
			}
			if play(sink, 0, 0); r.hub.Stats().Groups != 34 {
				r.Errorf("%d viewers of 3 Mbit/s got in at once", r.hub.Stats().Groups)
			}
		})
	}
}
