package viewer_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// One session keeps asking for the last 28 s of a track, well within its 20 requests a second.
func TestARewindingSessionCostsOthersNothing(t *testing.T) {
	for _, back := range []media.Seq{0, 13} {
		inRig(t, viewer.Options{Egress: egressFor(100 * bitrate)}, func(r *rig) {
			r.uplink.rate = 101 * bitrate
			sink, rewinder := r.sink("video"), r.connect(0, false)
			long := lite.Terms{MaxLatency: 30 * time.Second}
			rewinder.subscribe("video", long)
			var viewers []*client
			for range 70 {
				viewers = append(viewers, r.watchAhead(0, lite.Terms{}))
			}
			play(sink, 0, 14)
			var looped sync.WaitGroup
			looped.Go(func() {
				for id := uint64(100); time.Since(r.start) < 50*time.Second; id++ {
					latest := media.Seq(time.Since(r.start)/period) - 1
					long.Start, long.End = lite.At(latest-back), lite.At(latest)
					rewinder.Subscribe(&stream{client: rewinder}, lite.Subscribe{ID: id, Path: "news", Track: "video", Terms: long})
					time.Sleep(200 * ms)
				}
			})
			play(sink, 15, 24)
			looped.Wait()
			sleep(2 * period)
			harmed, lost := 0, 0
			for _, v := range viewers {
				if got := len(v.lateness(15)); got != 10 {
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
		inRig(t, viewer.Options{Egress: egressFor(100 * bitrate)}, func(r *rig) {
			r.uplink.rate = 101 * bitrate
			sink := r.sink("video")
			var viewers []*client
			for range 78 {
				viewers = append(viewers, r.watchAhead(0, lite.Terms{}))
			}
			play(sink, 0, 3)
			born := time.Now()
			sink.Open(4, born)
			sleep(after)
			sink.Append(frame)
			sink.Failover()
			sink.Cut()
			for seq := media.Seq(4); seq < 7; seq, born = seq+1, born.Add(period) {
				sink.Deliver(takeOver(sink, seq, born, 0, frames))
			}
			sleep(period)
			cut, froze, worst := 0, 0, time.Duration(0)
			for _, v := range viewers {
				if slices.ContainsFunc(v.records(1), func(g record) bool { return g.seq == 3 && g.end == "cut" }) {
					cut++
				}
				late := v.lateness(2)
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
	inRig(t, viewer.Options{Egress: egressFor(100 * bitrate)}, func(r *rig) {
		r.uplink.rate = 101 * bitrate
		struck, other := r.sink("struck"), r.sink("video")
		var played sync.WaitGroup
		var untouched []*client
		played.Go(func() {
			for seq := range media.Seq(7) {
				g := &media.Group{Seq: seq, Born: time.Now(), Source: "main"}
				other.Open(seq, g.Born)
				struck.Open(seq, g.Born)
				for range frames {
					time.Sleep(period / frames)
					g.Frames, g.Size = append(g.Frames, frame), g.Size+len(frame)
					other.Append(frame)
					struck.Append(frame)
				}
				if seq == 4 {
					struck.Cut()
				}
				struck.Deliver(g)
				ours := *g
				ours.Born = g.Born.Add(-500 * ms) // its standby leads
				other.Deliver(&ours)
			}
		})
		for range 72 {
			c := r.connectAs(0, viewer.Config{Ahead: true})
			c.Subscribe(&stream{client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
			c.subscribe("struck", lite.Terms{})
		}
		sleep(2 * period)
		for range 6 { // who have the last slots
			untouched = append(untouched, r.watchAhead(0, lite.Terms{}))
		}
		played.Wait()
		sleep(period)
		for i, v := range untouched {
			if late := v.lateness(4); len(late) != 3 || late[0] > 1200*ms {
				r.Errorf("viewer %d had groups 4 to 6 late by %v", i, late)
			}
		}
	})
}
