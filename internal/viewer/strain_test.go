package viewer_test

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/lite"
	"github.com/hitless/hitless/internal/media"
	"github.com/hitless/hitless/internal/viewer"
)

func TestHandshakesAndJoinsGiveWayToOverdueSends(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	// The network carries one group in a second.
	inRig(t, viewer.Options{Egress: 8 * frameSize}, func(r *rig) {
		if pause := r.hub.HandshakePause(false); pause != 0 {
			r.Errorf("an idle relay rests %v between handshakes", pause)
		}
		r.hub.SetRunnable(6)
		if pause := r.hub.HandshakePause(false); pause != 3*time.Millisecond {
			r.Errorf("with six goroutines waiting for its core it rests %v", pause)
		}
		r.hub.SetRunnable(0)
		sink, terms := r.sink("video"), lite.Terms{MaxLatency: 20 * time.Second}
		deliver := func(seq media.Seq) {
			sink.Deliver(&media.Group{Seq: seq, Born: time.Now(), Frames: []media.Frame{frame}, Size: len(frame)})
		}
		var last *client
		for range 6 {
			last = r.connect(0, false)
			last.subscribe("video", terms)
		}
		deliver(0)
		sleep(time.Hour)
		deliver(1)
		sleep(500 * time.Millisecond)
		joiner := r.connect(0, false)
		joiner.subscribe("video", terms)
		sleep(time.Second)
		if pause := r.hub.HandshakePause(false); pause != 20*time.Millisecond {
			r.Errorf("a relay that is 1.5 s behind rests %v between handshakes", pause)
		}
		sleep(5 * time.Second)
		last.expect("0:fin@5s 1:fin@1h0m5s")
		joiner.expect("1:fin@1h0m6s")
	})
}

func TestBusyCoresRefuseNewcomersUnlessTheirOwnHandshakesAreTheCause(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var spent atomic.Int64
	inRig(t, viewer.Options{CPU: func() time.Duration { return time.Duration(spent.Load()) }}, func(r *rig) {
		r.sink("video")
		for _, step := range []struct {
			joins int
			busy  time.Duration // of 2 s
			full  bool
		}{{1000, 1400 * time.Millisecond, false}, {0, 600 * time.Millisecond, false}, {0, 1400 * time.Millisecond, true}, {0, 0, false}} {
			for range step.joins {
				r.connect(0, false).subscribe("video", lite.Terms{})
			}
			spent.Add(int64(step.busy))
			sleep(2 * time.Second)
			if r.hub.Busy(false) != step.full || r.hub.Busy(true) {
				r.Errorf("after %+v: %+v", step, r.hub.Stats())
			}
		}
		for range 4000 {
			r.connect(0, false).subscribe("video", lite.Terms{})
		}
		if !r.hub.Busy(false) {
			r.Errorf("a crowd got in between two readings: %+v", r.hub.Stats())
		}
	})
}
