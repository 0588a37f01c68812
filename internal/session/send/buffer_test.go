package send_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

func watchWithBuffer(r *hubtest.Rig, buffer time.Duration) (*hubtest.Client, *hubtest.Stream) {
	c := r.ConnectAs(0, viewer.Config{Stream: true, Buffer: buffer})
	return c, c.WatchWithNotices(lite.Terms{})
}

// playAt50 plays a group of 3 Mbit/s at 50 frames a second, and calls each when a frame has been out for 20 ms.
func playAt50(sink contract.Sink, seq media.Seq, each func(frames int)) {
	g, f := &media.Group{Seq: seq, Born: time.Now(), Source: "main"}, media.Frame(media.AppendFrame(nil, 20, make([]byte, 7500)))
	sink.Open(seq, g.Born)
	for range 100 {
		g.Frames, g.Size = append(g.Frames, f), g.Size+len(f)
		sink.Append(f)
		hubtest.Sleep(20 * time.Millisecond)
		each(len(g.Frames))
	}
	sink.Deliver(g)
}

func TestAJoinerWithABufferStartsAtTheOpenGroupAndGetsTheStandbysCopy(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink := r.SinkWith("video", hubtest.Period)
		hubtest.Play(sink, 0, 1)
		go hubtest.FailOver(sink, 2, 5, 100*time.Millisecond)
		hubtest.Sleep(500 * time.Millisecond)
		c, _ := watchWithBuffer(r, 300*time.Millisecond)
		hubtest.Sleep(6 * time.Second)
		c.Expect("2:cut@5.1s 2:fin@6s 3:fin@8s 4:fin@10s")
	})
}

func TestFramesWaitForAQuarterOfTheBufferAtMost(t *testing.T) {
	const whole, streaming = 100, 300
	hubtest.Run(t, viewer.Options{Cores: 1, Egress: hubtest.EgressFor(2 * (whole + streaming) * hubtest.Bitrate)}, func(r *hubtest.Rig) {
		sink, nothing := r.SinkWith("video", hubtest.Period), func(int) {}
		playAt50(sink, 0, nothing)
		c, _ := watchWithBuffer(r, 100*time.Millisecond)
		var others []*hubtest.Client
		for i := range whole + streaming {
			others = append(others, r.Connect(0, i >= whole))
			others[i].WatchWithNotices(lite.Terms{})
		}
		playAt50(sink, 1, nothing)
		for seq := media.Seq(2); seq <= 4; seq++ {
			playAt50(sink, seq, func(frames int) {
				records, has := c.Records(1), 0
				if last := records[len(records)-1]; last.Seq == seq {
					has = len(last.Frames)
				}
				if frames-has > 1 {
					r.Fatalf("the viewer has %d of group %d's %d frames", has, seq, frames)
				}
			})
		}
		hubtest.Sleep(time.Second)
		for _, other := range others {
			if got := other.Finished(2); len(got) != 3 {
				r.Fatalf("another viewer has %v", got)
			}
		}
	})
}

func TestAShorterBufferCostsMoreRoom(t *testing.T) {
	seats := func(buffer time.Duration) (n int) {
		hubtest.Run(t, viewer.Options{Capacity: 100 * hubtest.Bitrate}, func(r *hubtest.Rig) {
			playAt50(r.SinkWith("video", hubtest.Period), 0, func(int) {})
			var requests []*hubtest.Stream
			for range 100 {
				_, request := watchWithBuffer(r, buffer)
				requests = append(requests, request)
			}
			hubtest.Sleep(time.Second)
			for _, request := range requests {
				if request.Ending() == "" {
					n++
				}
			}
		})
		return n
	}
	if long, usual, none := seats(time.Second), seats(300*time.Millisecond), seats(time.Millisecond); none == 0 || none > usual*2/3 || usual > long*7/8 {
		t.Errorf("the relay took %d viewers with a buffer of 1 s, %d with 300 ms, and %d with 1 ms", long, usual, none)
	}
}

func TestViewersOfWholeGroupsGetNoMoreWritesBesideOneWithABuffer(t *testing.T) {
	writes := func(beside bool) (n int) {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			sink, ahead, stock := r.SinkWith("video", hubtest.Period), r.WatchAhead(0, lite.Terms{}), r.Connect(0, false)
			if stock.Watch("video", lite.Terms{}); beside {
				watchWithBuffer(r, time.Millisecond)
			}
			for seq := range media.Seq(4) {
				playAt50(sink, seq, func(int) {})
			}
			hubtest.Sleep(time.Second)
			for _, g := range append(ahead.Records(1), stock.Records(1)...) {
				n += g.Writes
			}
		})
		return n
	}
	if alone, beside := writes(false), writes(true); alone == 0 || beside != alone {
		t.Errorf("%d writes alone, and %d beside it", alone, beside)
	}
}

func TestOnAFullPortAFailoverCostsWholeGroupsNothingMoreBesideViewersWithABuffer(t *testing.T) {
	const viewers = 120
	for had := 1; had < hubtest.Frames; had += 2 {
		latest := func(mixed bool) (worst time.Duration) {
			hubtest.Run(t, viewer.Options{Cores: 4, Egress: hubtest.EgressFor(viewers * hubtest.Bitrate / 0.75)}, func(r *hubtest.Rig) {
				r.Movers = true
				sink := r.SinkWith("video", hubtest.Period)
				hubtest.Play(sink, 0, 0)
				var whole, low []*hubtest.Client
				for i := range viewers {
					if mixed && i%2 == 0 {
						c, _ := watchWithBuffer(r, 300*time.Millisecond)
						low = append(low, c)
					} else {
						whole = append(whole, r.WatchAhead(0, lite.Terms{}))
					}
				}
				hubtest.Play(sink, 1, 5)
				fault := time.Since(r.Start) + time.Duration(had)*hubtest.Period/hubtest.Frames
				hubtest.FailOver(sink, 6, had, 500*time.Millisecond)
				for _, c := range whole {
					if late := c.Lateness(6); len(late) != 3 {
						r.Fatalf("after %d frames, a viewer of whole groups has %v", had, c.Finished(6))
					} else {
						worst = max(worst, late[0])
					}
				}
				for _, c := range low {
					groups := slices.DeleteFunc(c.Records(1), func(g hubtest.Record) bool { return g.Seq < 6 || g.End != "fin" })
					if len(groups) < 2 || groups[0].At-fault > 3*time.Second {
						r.Fatalf("after %d frames, a viewer with a buffer has %v, late by %v", had, c.Finished(6), c.Lateness(6))
					}
				}
			})
			return worst
		}
		if alone, mixed := latest(false), latest(true); mixed > alone+50*time.Millisecond {
			t.Errorf("after %d frames, the last second copy is late by %v, and with no such viewers by %v", had, mixed, alone)
		}
	}
}

func TestAViewerWithABufferIsToldAGroupsSourceAsItStarts(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink := r.SinkWith("video", hubtest.Period)
		hubtest.Play(sink, 0, 1)
		c, _ := watchWithBuffer(r, 300*time.Millisecond)
		sink.(contract.Attributor).From("the next")
		hubtest.Open(sink, 2, 3)
		if !slices.ContainsFunc(c.Notices(), func(n lite.Notice) bool { return n.Kind == lite.NoticeOpen && n.Seq == 2 && n.Text == "the next" }) {
			r.Errorf("it was told %+v", c.Notices())
		}
	})
}
