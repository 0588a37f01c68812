package send_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// One session keeps asking for the last 28 s of a track, well within its 20 requests a second.
func TestARewindingSessionCostsOthersNothing(t *testing.T) {
	for _, back := range []media.Seq{0, 13} {
		hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(100 * hubtest.Bitrate)}, func(r *hubtest.Rig) {
			r.Uplink.Rate, r.Movers = 101*hubtest.Bitrate, true
			sink, rewinder := r.Sink("video"), r.Connect(0, false)
			long := lite.Terms{MaxLatency: 30 * time.Second}
			rewinder.Watch("video", long)
			var viewers []*hubtest.Client
			for range 70 {
				viewers = append(viewers, r.WatchAhead(0, lite.Terms{}))
			}
			hubtest.Play(sink, 0, 14)
			var looped sync.WaitGroup
			looped.Go(func() {
				for id := uint64(100); time.Since(r.Start) < 50*time.Second; id++ {
					latest := media.Seq(time.Since(r.Start)/hubtest.Period) - 1
					long.Start, long.End = lite.At(latest-back), lite.At(latest)
					rewinder.Subscribe(&hubtest.Stream{Client: rewinder}, lite.Subscribe{ID: id, Path: "news", Track: "video", Terms: long})
					time.Sleep(200 * ms)
				}
			})
			hubtest.Play(sink, 15, 24)
			looped.Wait()
			hubtest.Sleep(2 * hubtest.Period)
			harmed, lost := 0, 0
			for _, v := range viewers {
				if got := len(v.Lateness(15)); got != 10 {
					harmed, lost = harmed+1, lost+10-got
				}
			}
			if harmed > 0 {
				r.Errorf("asking 5 times a second for %d groups: %d of 70 other viewers skipped, %d groups in all", back+1, harmed, lost)
			}
		})
	}
}

// Every source crashes just after a group's end, before some viewers' turns for its last batch.
func TestAWholeGroupIsNotCutForAFaultInTheNext(t *testing.T) {
	for _, after := range []time.Duration{600 * ms, 40 * ms} {
		hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(100 * hubtest.Bitrate)}, func(r *hubtest.Rig) {
			r.Uplink.Rate, r.Movers = 101*hubtest.Bitrate, true
			sink := r.Sink("video")
			var viewers []*hubtest.Client
			for range 78 {
				viewers = append(viewers, r.WatchAhead(0, lite.Terms{}))
			}
			hubtest.Play(sink, 0, 3)
			born := time.Now()
			sink.Open(4, born)
			hubtest.Sleep(after)
			sink.Append(hubtest.Frame)
			sink.Failover()
			sink.Cut()
			for seq := media.Seq(4); seq < 7; seq, born = seq+1, born.Add(hubtest.Period) {
				sink.Deliver(takeOver(sink, seq, born, 0, hubtest.Frames))
			}
			hubtest.Sleep(hubtest.Period)
			cut, froze, worst := 0, 0, time.Duration(0)
			for _, v := range viewers {
				if slices.ContainsFunc(v.Records(1), func(g hubtest.Record) bool { return g.Seq == 3 && g.End == "cut" }) {
					cut++
				}
				late := v.Lateness(2)
				hit := slices.Max(late) - slices.Min(late)
				if worst = max(worst, hit); hit > time.Second || len(late) != 5 {
					froze++
				}
			}
			if cut > 0 {
				r.Errorf("a crash %v into group 4: group 3 was cut for %d of 78, %d froze or skipped, worst hit %v", after, cut, froze, worst)
			}
		})
	}
}

// The port is full, and the sources of most viewers stall at a group's end. Their second copies take it for over a second.
func TestAViewerWhomNoFaultTouchesDoesNotWaitBehindTheSecondCopies(t *testing.T) {
	t.Run("at once", func(t *testing.T) { cutBesideUntouched(t, 0) })
	t.Run("while the last batches wait", func(t *testing.T) { cutBesideUntouched(t, time.Nanosecond) })
}

func cutBesideUntouched(t *testing.T, afterLastFrame time.Duration) {
	t.Helper()
	hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(100 * hubtest.Bitrate)}, func(r *hubtest.Rig) {
		r.Uplink.Rate, r.Movers = 101*hubtest.Bitrate, true
		struck, other := r.Sink("struck"), r.Sink("video")
		var played sync.WaitGroup
		var untouched []*hubtest.Client
		played.Go(func() {
			for seq := range media.Seq(7) {
				g := &media.Group{Seq: seq, Born: time.Now(), Source: "main"}
				other.Open(seq, g.Born)
				struck.Open(seq, g.Born)
				for range hubtest.Frames {
					time.Sleep(hubtest.Period / hubtest.Frames)
					g.Frames, g.Size = append(g.Frames, hubtest.Frame), g.Size+len(hubtest.Frame)
					other.Append(hubtest.Frame)
					struck.Append(hubtest.Frame)
				}
				if seq == 4 {
					time.Sleep(afterLastFrame)
					struck.Cut()
				}
				struck.Deliver(g)
				ours := *g
				ours.Born = g.Born.Add(-500 * ms) // its standby leads
				other.Deliver(&ours)
			}
		})
		for range 72 {
			c := r.ConnectAs(0, viewer.Config{Ahead: true})
			c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
			c.Watch("struck", lite.Terms{})
		}
		hubtest.Sleep(2 * hubtest.Period)
		for range 6 { // who have the last slots
			untouched = append(untouched, r.WatchAhead(0, lite.Terms{}))
		}
		played.Wait()
		hubtest.Sleep(hubtest.Period)
		for i, v := range untouched {
			if late := v.Lateness(4); len(late) != 3 || late[0] > 1200*ms {
				r.Errorf("viewer %d had groups 4 to 6 late by %v", i, late)
			}
		}
	})
}
