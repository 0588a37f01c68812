package viewer_test

import (
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

func TestJoinerStartsAtTheNewestGroupAndMoverWhereItAsks(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink := r.sink("video")
		r.connect(0, false).subscribe("video", lite.Terms{MaxLatency: 10 * time.Second})
		play(sink, 0, 3)
		joiner, mover, gone := r.connect(0, false), r.connect(0, false), r.connect(0, false)
		joiner.subscribe("video", lite.Terms{MaxLatency: 10 * time.Second})
		mover.subscribe("video", lite.Terms{MaxLatency: 10 * time.Second, Start: lite.At(2)})
		gone.subscribe("video", lite.Terms{Start: lite.At(0)})
		play(sink, 4, 4)
		joiner.expect("3:fin@8s 4:fin@10s")
		mover.expect("2:fin@8s 3:fin@8s 4:fin@10s")
		gone.expect("3:fin@8s 4:fin@10s")
		if r.watches != 1 {
			r.Errorf("the core was asked %d times", r.watches)
		}
	})
}

func TestSourceDyingMidGroup(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink := r.sink("video")
		whole, streaming := r.connect(0, false), r.connect(0, true)
		whole.subscribe("video", lite.Terms{})
		streaming.subscribe("video", lite.Terms{})
		g := open(sink, 0, 5)
		sleep(time.Millisecond)
		if got := streaming.records(1); len(got) != 1 || len(got[0].frames) != 5 {
			r.Fatalf("the streaming viewer has %+v", got)
		}
		// The standby's copy is as far on, and the viewer never sees the track without it.
		sink.Cut()
		sink.Open(0, g.Born)
		for range 5 {
			sink.Append(frame)
		}
		extend(sink, g, 5, period/frames)
		sink.Deliver(g)
		sleep(0)
		whole.expect("0:fin@2s")
		streaming.expect("0:cut@1s 0:fin@2s")
		if got := streaming.records(1)[1].frames; len(got) != frames {
			r.Errorf("the second copy has %d frames", len(got))
		}
	})
}

func TestSlowLineSkipsAndRecovers(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink := r.sink("video")
		c, other := r.connect(2, false), r.connect(0, false)
		c.subscribe("video", lite.Terms{})
		other.subscribe("video", lite.Terms{})
		play(sink, 0, 0)
		time.AfterFunc(period*3/4, func() { c.setLine(0.8) }) // once group 0 is through
		play(sink, 1, 1)
		c.setLine(4)
		play(sink, 2, 4)
		sleep(time.Second)
		c.expect("0:fin@3.1s 1:stale@6s 2:fin@7.1s 3:fin@8.5s 4:fin@10.5s")
		other.expect("0:fin@2s 1:fin@4s 2:fin@6s 3:fin@8s 4:fin@10s")
	})
}

// Whatever the line does, a group that is finished is whole, in order and within the budget.
func TestNoGroupIsFinishedLate(t *testing.T) {
	for seed := range uint64(40) {
		inRig(t, viewer.Options{}, func(r *rig) {
			random := rand.New(rand.NewPCG(seed, 0))
			budget := time.Duration(2500+random.IntN(8000)) * time.Millisecond
			sink, c := r.sink("video"), r.connect(0, seed%2 == 0)
			control := c.subscribe("video", lite.Terms{MaxLatency: budget})
			var next media.Seq
			var served time.Duration
			check := func() {
				for _, g := range c.records(c.nextID) {
					if g.end != "fin" {
						continue
					}
					if age := g.at - time.Duration(g.seq)*period; age > budget || g.seq < next || len(g.frames) != frames {
						r.Errorf("seed %d: group %d with %d frames at age %v of %v", seed, g.seq, len(g.frames), age, budget)
					}
					next, served = g.seq+1, g.at
				}
			}
			var slowAt time.Duration
			for seq := range media.Seq(36) {
				line := 10.0
				if seq < 30 {
					line = []float64{0.5, 0.9, 1.3, 10, 10}[random.IntN(5)]
				}
				c.setLine(line)
				play(sink, seq, seq)
				if line < 10 {
					slowAt = time.Since(r.start)
				}
				if control.end == "" {
					continue
				}
				// Only a slow line excuses a signal, and the viewer then asks again.
				if check(); control.end != "unavailable" || slowAt < served || control.endedAt-served < period {
					r.Errorf("seed %d: %q at %v, after a group at %v", seed, control.end, control.endedAt, served)
				}
				control = c.subscribe("video", lite.Terms{MaxLatency: budget, Start: lite.At(next)})
			}
			sleep(time.Second)
			if check(); next != 36 {
				r.Errorf("seed %d: nothing was delivered from group %d on", seed, next)
			}
		})
	}
}

func TestStateTrackIsNeverStaleNorHeld(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink := r.sink("catalog.json")
		play(sink, 0, 1)
		sleep(time.Hour)
		c := r.connect(0, false)
		c.subscribe("catalog.json", lite.Terms{Start: lite.At(9)})
		open(sink, 2, 1)
		sleep(time.Second)
		c.expect("1:fin@1h0m4s 2:@0s")
	})
}

func TestBoundedSubscriptionFinishes(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.connect(0, false)
		control := c.subscribe("video", lite.Terms{Start: lite.At(1), End: lite.At(2)})
		play(sink, 0, 4)
		c.expect("1:fin@4s 2:fin@6s")
		control.expectEnd("fin", 6300*time.Millisecond)
	})
}

func TestEachViewerKeepsItsSlot(t *testing.T) {
	// The network carries one group in 100 ms.
	inRig(t, viewer.Options{Egress: egressFor(20 * bitrate)}, func(r *rig) {
		sink := r.sink("video")
		first, second, third := r.connect(0, false), r.connect(0, false), r.connect(0, false)
		for _, c := range []*client{third, first, second} {
			c.subscribe("video", lite.Terms{})
		}
		play(sink, 0, 1)
		joiner := r.connect(0, false)
		joiner.subscribe("video", lite.Terms{})
		play(sink, 2, 2)
		sleep(time.Second)
		first.expect("0:fin@2s 1:fin@4s 2:fin@6s")
		second.expect("0:fin@2.1s 1:fin@4.1s 2:fin@6.1s")
		third.expect("0:fin@2.2s 1:fin@4.2s 2:fin@6.2s")
		joiner.expect("1:fin@4.3s 2:fin@6.3s")
	})
}

func TestOverloadRefusesNewcomersAndKeepsRoomForMovers(t *testing.T) {
	inRig(t, viewer.Options{Capacity: 10.5 * bitrate}, func(r *rig) {
		sink := r.sink("video")
		admitted := func(terms lite.Terms) (n int) {
			var controls []*stream
			for range 15 {
				controls = append(controls, r.connect(0, false).subscribe("video", terms))
			}
			if terms.Start == 0 {
				play(sink, 0, 1) // they came before the bitrate was known
			}
			for _, control := range controls {
				if control.end == "" {
					n++
				} else if control.end != "overloaded" {
					r.Errorf("refused with %q", control.end)
				}
			}
			return n
		}
		if newcomers, movers := admitted(lite.Terms{}), admitted(lite.Terms{Start: lite.At(2)}); newcomers != 8 || movers != 2 {
			r.Errorf("admitted %d newcomers and %d movers, want 8 and 2", newcomers, movers)
		}
	})
}

func TestAChangeOfChannelMayOvertakeTheEndOfTheOldOneOnAFullRelay(t *testing.T) {
	inRig(t, viewer.Options{Capacity: 1.5 * bitrate}, func(r *rig) {
		sink, c := r.sink("video"), r.connect(0, false)
		old := c.subscribe("video", lite.Terms{})
		play(sink, 0, 1)
		second := c.subscribe("video", lite.Terms{})
		sleep(time.Second)
		second.expectEnd("overloaded", 4200*time.Millisecond)

		next := c.subscribe("video", lite.Terms{})
		sleep(100 * time.Millisecond)
		old.leave()
		sleep(500 * time.Millisecond)
		if len(c.records(2)) != 0 || len(c.records(3)) != 1 || next.end != "" {
			r.Errorf("one too many got %v; the one in its place %v, and ended with %q", c.records(2), c.records(3), next.end)
		}
	})
}

func TestStandbyWithAnotherTimescaleIsConverted(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink := r.sink("video")
		tap, err := r.hub.Tracks.Tap("news", "video", 0)
		if err != nil {
			r.Fatal(err)
		}
		defer tap.Close()
		sink.Info(media.Info{Timescale: 90_000})
		frames := []media.Frame{media.AppendFrame(nil, 180_000, []byte("a")), media.AppendFrame(nil, 3003, nil), media.AppendFrame(nil, 3003, nil)}
		sink.Open(0, time.Now())
		for _, f := range frames {
			sink.Append(f)
		}
		sink.Deliver(&media.Group{Born: time.Now(), Frames: frames})
		synctest.Wait()
		want := []media.Frame{media.AppendFrame(nil, 2000, []byte("a")), media.AppendFrame(nil, 33, nil), media.AppendFrame(nil, 34, nil)}
		if got := tap.Snapshot(); got.Info.Timescale != 1000 || !reflect.DeepEqual(got.Groups[0].Frames, want) {
			r.Errorf("got %x in timescale %d, want %x", got.Groups[0].Frames, got.Info.Timescale, want)
		}
	})
}

func TestDoomedSecondCopyLeavesTheLineToTheNextGroup(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.connect(1.3, true)
		c.subscribe("video", lite.Terms{})
		g := open(sink, 0, 7)
		sleep(1200 * time.Millisecond)
		sink.Cut()
		g.Frames, g.Size = slices.Repeat([]media.Frame{frame}, frames), frames*len(frame)
		sink.Deliver(g)
		sink.Deliver(open(sink, 1, frames))
		sleep(time.Second)
		c.expect("0:cut@2.6s 0:stale@2.9s 1:fin@4.8s")
	})
}

func TestOnlyGroupsThatAViewerWentWithoutCountAsSkipped(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		expect := func(want uint64) {
			t.Helper()
			if got := r.hub.Stats().Skipped; got != want {
				r.Errorf("%d groups count as skipped, want %d", got, want)
			}
		}
		left := r.connect(0, false)
		left.subscribe("video", lite.Terms{})
		sink := r.sinks["video"]
		sink.Info(media.Info{Timescale: 1000})
		play(sink, 0, 0)
		left.Close(0, "")
		play(sink, 4, 4)
		r.connect(0, false).subscribe("video", lite.Terms{})
		r.connect(0, true).subscribe("video", lite.Terms{Start: lite.At(4)})
		play(sink, 5, 5)
		expect(0)
		play(sink, 8, 9)
		expect(2)
		r.sink("video") // as HLS does
		play(sink, 11, 11)
		expect(3)
	})
}

func TestDoubtAboutAgeIsHeldBackFromABudgetThatHasRoomForIt(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, tight, joiner := r.sink("video"), r.connect(0, false), r.connect(0, false)
		tight.subscribe("video", lite.Terms{MaxLatency: 2500 * ms})
		slow := r.connect(1.25, false)
		slow.subscribe("video", lite.Terms{})
		mover := r.connect(0, false)
		time.AfterFunc(2600*ms, func() {
			mover.Subscribe(&stream{client: mover}, lite.Subscribe{
				ID: 1, Path: "news", Track: "video", Terms: lite.Terms{MaxLatency: 3000 * ms, Start: lite.At(0)},
			})
		})
		time.AfterFunc(3700*ms, func() {
			joiner.Subscribe(&stream{client: joiner}, lite.Subscribe{ID: 1, Path: "news", Track: "video"})
		})
		for seq := range media.Seq(2) {
			g := open(sink, seq, frames)
			g.Doubt = 500 * ms
			sink.Deliver(g)
		}
		sleep(period)
		slow.expect("0:fin@3.8s 1:fin@5.6s")
		tight.expect("0:fin@2s 1:fin@4s")
		mover.expect("1:fin@4s") // group 0 may have been 3.1 s old
		joiner.expect("1:fin@4s")
	})
}

func TestAStallInsideAGroupDoesNotMakeItTooLong(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, joiner := r.sink("video"), r.connect(0, false)
		g := open(sink, 0, frames-1)
		sleep(6 * time.Second)
		late := media.AppendFrame(nil, 6000, []byte("stamped as it came"))
		g.Frames = append(g.Frames, late)
		sink.Append(late)
		sink.Deliver(g)
		joiner.subscribe("video", lite.Terms{})
		play(sink, 1, 1)
		sleep(period)
		joiner.expect("1:fin@9.8s")
	})
}

func TestTrackKeepsNoGroupForAQUICViewerThatHasLeft(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.connect(0, false)
		c.kind = transport.QUIC
		c.subscribe("video", lite.Terms{})
		first := weak.Make(func() *media.Group {
			g := open(sink, 0, frames)
			sink.Deliver(g)
			return g
		}())
		sleep(0)
		c.expect("0:fin@2s")
		c.Close(0, "")
		play(sink, 1, 4)
		if runtime.GC(); first.Value() != nil {
			r.Error("the first group is still held")
		}
	})
}
