package send_test

import (
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

func TestJoinerStartsAtTheNewestGroupAndMoverWhereItAsks(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		r.Connect(0, false).Watch("video", lite.Terms{MaxLatency: 10 * time.Second})
		hubtest.Play(sink, 0, 3)
		joiner, mover, gone := r.Connect(0, false), r.Connect(0, false), r.Connect(0, false)
		joiner.Watch("video", lite.Terms{MaxLatency: 10 * time.Second})
		mover.Watch("video", lite.Terms{MaxLatency: 10 * time.Second, Start: lite.At(2)})
		gone.Watch("video", lite.Terms{Start: lite.At(0)})
		hubtest.Play(sink, 4, 4)
		joiner.Expect("3:fin@8s 4:fin@10s")
		mover.Expect("2:fin@8s 3:fin@8s 4:fin@10s")
		gone.Expect("3:fin@8s 4:fin@10s")
		if r.Watches != 1 {
			r.Errorf("the core was asked %d times", r.Watches)
		}
	})
}

func TestSourceDyingMidGroup(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		whole, streaming := r.Connect(0, false), r.Connect(0, true)
		whole.Watch("video", lite.Terms{})
		streaming.Watch("video", lite.Terms{})
		g := hubtest.Open(sink, 0, 5)
		hubtest.Sleep(time.Millisecond)
		if got := streaming.Records(1); len(got) != 1 || len(got[0].Frames) != 5 {
			r.Fatalf("the streaming viewer has %+v", got)
		}
		// The standby's copy is as far on, and the viewer never sees the track without it.
		sink.Cut()
		sink.Open(0, g.Born)
		for range 5 {
			sink.Append(hubtest.Frame)
		}
		hubtest.Extend(sink, g, 5, hubtest.Period/hubtest.Frames)
		sink.Deliver(g)
		hubtest.Sleep(0)
		whole.Expect("0:fin@2s")
		streaming.Expect("0:cut@1s 0:fin@2s")
		if got := streaming.Records(1)[1].Frames; len(got) != hubtest.Frames {
			r.Errorf("the second copy has %d frames", len(got))
		}
	})
}

func TestSlowLineSkipsAndRecovers(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		c, other := r.Connect(2, false), r.Connect(0, false)
		c.Watch("video", lite.Terms{})
		other.Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 0)
		time.AfterFunc(hubtest.Period*3/4, func() { c.SetLine(0.8) }) // once group 0 is through
		hubtest.Play(sink, 1, 1)
		c.SetLine(4)
		hubtest.Play(sink, 2, 4)
		hubtest.Sleep(time.Second)
		c.Expect("0:fin@3.1s 1:stale@6s 2:fin@7.1s 3:fin@8.5s 4:fin@10.5s")
		other.Expect("0:fin@2s 1:fin@4s 2:fin@6s 3:fin@8s 4:fin@10s")
	})
}

// Whatever the line does, a group that is finished is whole, in order and within the budget.
func TestNoGroupIsFinishedLate(t *testing.T) {
	for seed := range uint64(40) {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			random := rand.New(rand.NewPCG(seed, 0))
			budget := time.Duration(2500+random.IntN(8000)) * time.Millisecond
			sink, c := r.Sink("video"), r.Connect(0, seed%2 == 0)
			control := c.Watch("video", lite.Terms{MaxLatency: budget})
			var next media.Seq
			var served time.Duration
			check := func() {
				for _, g := range c.Records(c.NextID) {
					if g.End != "fin" {
						continue
					}
					if age := g.At - time.Duration(g.Seq)*hubtest.Period; age > budget || g.Seq < next || len(g.Frames) != hubtest.Frames {
						r.Errorf("seed %d: group %d with %d frames at age %v of %v", seed, g.Seq, len(g.Frames), age, budget)
					}
					next, served = g.Seq+1, g.At
				}
			}
			var slowAt time.Duration
			for seq := range media.Seq(36) {
				line := 10.0
				if seq < 30 {
					line = []float64{0.5, 0.9, 1.3, 10, 10}[random.IntN(5)]
				}
				c.SetLine(line)
				hubtest.Play(sink, seq, seq)
				if line < 10 {
					slowAt = time.Since(r.Start)
				}
				if control.End == "" {
					continue
				}
				// Only a slow line excuses a signal, and the viewer then asks again.
				if check(); control.End != "unavailable" || slowAt < served || control.EndedAt-served < hubtest.Period {
					r.Errorf("seed %d: %q at %v, after a group at %v", seed, control.End, control.EndedAt, served)
				}
				control = c.Watch("video", lite.Terms{MaxLatency: budget, Start: lite.At(next)})
			}
			hubtest.Sleep(time.Second)
			if check(); next != 36 {
				r.Errorf("seed %d: nothing was delivered from group %d on", seed, next)
			}
		})
	}
}

func TestStateTrackIsNeverStaleNorHeld(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink := r.Sink("catalog.json")
		hubtest.Play(sink, 0, 1)
		hubtest.Sleep(time.Hour)
		c := r.Connect(0, false)
		c.Watch("catalog.json", lite.Terms{Start: lite.At(9)})
		hubtest.Open(sink, 2, 1)
		hubtest.Sleep(time.Second)
		c.Expect("1:fin@1h0m4s 2:@0s")
	})
}

func TestBoundedSubscriptionFinishes(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(0, false)
		control := c.Watch("video", lite.Terms{Start: lite.At(1), End: lite.At(2)})
		hubtest.Play(sink, 0, 4)
		c.Expect("1:fin@4s 2:fin@6s")
		control.ExpectEnd("fin", 6300*time.Millisecond)
	})
}

func TestEachViewerKeepsItsPlaceInTheBurst(t *testing.T) {
	// The network carries one group in 100 ms.
	hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(20 * hubtest.Bitrate)}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		first, second, third := r.Connect(0, false), r.Connect(0, false), r.Connect(0, false)
		for _, c := range []*hubtest.Client{third, first, second} {
			c.Watch("video", lite.Terms{})
		}
		hubtest.Play(sink, 0, 1)
		joiner := r.Connect(0, false)
		joiner.Watch("video", lite.Terms{})
		hubtest.Play(sink, 2, 2)
		hubtest.Sleep(time.Second)
		first.Expect("0:fin@2s 1:fin@4s 2:fin@6s")
		second.Expect("0:fin@2.1s 1:fin@4.1s 2:fin@6.1s")
		third.Expect("0:fin@2.2s 1:fin@4.2s 2:fin@6.2s")
		joiner.Expect("1:fin@4.3s 2:fin@6.3s")
	})
}

func TestOverloadRefusesNewcomersAndKeepsRoomForMovers(t *testing.T) {
	hubtest.Run(t, viewer.Options{Capacity: 10.5 * hubtest.Bitrate}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		admitted := func(terms lite.Terms) (n int) {
			var controls []*hubtest.Stream
			for range 15 {
				controls = append(controls, r.Connect(0, false).Watch("video", terms))
			}
			if terms.Start == 0 {
				hubtest.Play(sink, 0, 1) // they came before the bitrate was known
			}
			for _, control := range controls {
				if control.End == "" {
					n++
				} else if control.End != "overloaded" {
					r.Errorf("refused with %q", control.End)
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
	hubtest.Run(t, viewer.Options{Capacity: 1.5 * hubtest.Bitrate}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(0, false)
		old := c.Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 1)
		second := c.Watch("video", lite.Terms{})
		hubtest.Sleep(time.Second)
		second.ExpectEnd("overloaded", 4200*time.Millisecond)

		next := c.Watch("video", lite.Terms{})
		hubtest.Sleep(100 * time.Millisecond)
		old.Leave()
		hubtest.Sleep(500 * time.Millisecond)
		if len(c.Records(2)) != 0 || len(c.Records(3)) != 1 || next.End != "" {
			r.Errorf("one too many got %v; the one in its place %v, and ended with %q", c.Records(2), c.Records(3), next.End)
		}
	})
}

func TestStandbyWithAnotherTimescaleIsConverted(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		tap, err := r.Hub.Tracks.Tap("news", "video", 0)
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
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(1.3, true)
		c.Watch("video", lite.Terms{})
		g := hubtest.Open(sink, 0, 7)
		hubtest.Sleep(1200 * time.Millisecond)
		sink.Cut()
		g.Frames, g.Size = slices.Repeat([]media.Frame{hubtest.Frame}, hubtest.Frames), hubtest.Frames*len(hubtest.Frame)
		sink.Deliver(g)
		sink.Deliver(hubtest.Open(sink, 1, hubtest.Frames))
		hubtest.Sleep(time.Second)
		c.Expect("0:cut@2.6s 0:stale@2.9s 1:fin@4.8s")
	})
}

func TestOnlyGroupsThatAViewerWentWithoutCountAsSkipped(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		expect := func(want uint64) {
			t.Helper()
			if got := r.Hub.Stats().Skipped; got != want {
				r.Errorf("%d groups count as skipped, want %d", got, want)
			}
		}
		left := r.Connect(0, false)
		left.Watch("video", lite.Terms{})
		sink := r.Sinks["video"]
		sink.Info(media.Info{Timescale: 1000})
		hubtest.Play(sink, 0, 0)
		left.Close(0, "")
		hubtest.Play(sink, 4, 4)
		r.Connect(0, false).Watch("video", lite.Terms{})
		r.Connect(0, true).Watch("video", lite.Terms{Start: lite.At(4)})
		hubtest.Play(sink, 5, 5)
		expect(0)
		hubtest.Play(sink, 8, 9)
		expect(2)
		r.Sink("video") // as HLS does
		hubtest.Play(sink, 11, 11)
		expect(3)
	})
}

func TestDoubtAboutAgeIsHeldBackFromEveryBudget(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, tight, joiner := r.Sink("video"), r.Connect(0, false), r.Connect(0, false)
		tight.Watch("video", lite.Terms{MaxLatency: 2600 * ms})
		tooTight := r.Connect(0, false)
		tooTight.Watch("video", lite.Terms{MaxLatency: 2400 * ms})
		slow := r.Connect(1.25, false)
		slow.Watch("video", lite.Terms{})
		mover := r.Connect(0, false)
		time.AfterFunc(2600*ms, func() {
			mover.Subscribe(&hubtest.Stream{Client: mover}, lite.Subscribe{
				ID: 1, Path: "news", Track: "video", Terms: lite.Terms{MaxLatency: 3000 * ms, Start: lite.At(0)},
			})
		})
		time.AfterFunc(3700*ms, func() {
			joiner.Subscribe(&hubtest.Stream{Client: joiner}, lite.Subscribe{ID: 1, Path: "news", Track: "video"})
		})
		for seq := range media.Seq(2) {
			g := hubtest.Open(sink, seq, hubtest.Frames)
			g.Doubt = 500 * ms
			sink.Deliver(g)
		}
		hubtest.Sleep(hubtest.Period)
		slow.Expect("0:fin@3.8s 1:fin@5.6s")
		tight.Expect("0:fin@2s 1:fin@4s")
		tooTight.Expect("")
		mover.Expect("1:fin@4s") // group 0 may have been 3.1 s old
		joiner.Expect("1:fin@4s")
	})
}

func TestAStallInsideAGroupDoesNotMakeItTooLong(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, joiner := r.Sink("video"), r.Connect(0, false)
		g := hubtest.Open(sink, 0, hubtest.Frames-1)
		hubtest.Sleep(6 * time.Second)
		late := media.AppendFrame(nil, 6000, []byte("stamped as it came"))
		g.Frames = append(g.Frames, late)
		sink.Append(late)
		sink.Deliver(g)
		joiner.Watch("video", lite.Terms{})
		hubtest.Play(sink, 1, 1)
		hubtest.Sleep(hubtest.Period)
		joiner.Expect("1:fin@9.8s")
	})
}

func TestTrackKeepsNoGroupForAQUICViewerThatHasLeft(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(0, false)
		c.Over = transport.QUIC
		c.Watch("video", lite.Terms{})
		first := weak.Make(func() *media.Group {
			g := hubtest.Open(sink, 0, hubtest.Frames)
			sink.Deliver(g)
			return g
		}())
		hubtest.Sleep(0)
		c.Expect("0:fin@2s")
		c.Close(0, "")
		hubtest.Play(sink, 1, 4)
		if runtime.GC(); first.Value() != nil {
			r.Error("the first group is still held")
		}
	})
}
