package admit_test

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// zapper is a viewer of a relay whose channels each have one track, of the channel's name.
type zapper struct {
	*hubtest.Client
	play func(periods int)
}

func (z zapper) watch(channel string) *hubtest.Stream {
	s := &hubtest.Stream{Client: z.Client}
	z.NextID++
	z.Subscribe(s, lite.Subscribe{ID: z.NextID, Path: channel, Track: channel})
	hubtest.Sleep(0)
	return s
}

// overFull runs f on two viewers of "news", once their relay has no room even for a mover.
func overFull(t *testing.T, cfg viewer.Config, f func(r *hubtest.Rig, z, other zapper, news *hubtest.Stream)) {
	t.Helper()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var spent atomic.Int64
	hubtest.Run(t, viewer.Options{CPU: func() time.Duration { return time.Duration(spent.Load()) }}, func(r *hubtest.Rig) {
		sizes := map[string]int{"news": 5000, "sport": 5400, "films": 5000, "dear": 5900}
		for channel := range sizes {
			tap, err := r.Hub.Tracks.Tap(channel, channel, 0)
			if err != nil {
				r.Fatal(err)
			}
			defer tap.Close()
			r.Sinks[channel].Info(media.Info{Timescale: 1000, Timing: media.Timing{Period: hubtest.Period, Steady: true}})
		}
		var seq media.Seq
		play := func(periods int) {
			for range periods {
				born := time.Now()
				spent.Add(int64(hubtest.Period * 5 / 4))
				hubtest.Sleep(hubtest.Period)
				for channel, size := range sizes {
					frame := media.AppendFrame(nil, 0, make([]byte, size))
					r.Sinks[channel].Deliver(&media.Group{Seq: seq, Born: born, Frames: []media.Frame{frame}, Size: len(frame)})
				}
				seq++
				hubtest.Sleep(0)
			}
		}
		z, other := zapper{r.ConnectAs(0, cfg), play}, zapper{r.ConnectAs(0, cfg), play}
		spent.Store(-int64(hubtest.Period * 5 / 4))
		news := z.watch("news")
		other.watch("news")
		if play(8); !r.Hub.Busy(true) || news.End != "" {
			r.Fatalf("the viewer's subscription ended with %q: %+v", news.End, r.Hub.Stats())
		}
		f(r, z, other, news)
	})
}

func TestAChangeOfChannelNeedsNoRoom(t *testing.T) {
	leave := func(s *hubtest.Stream) {
		s.Leave()
		hubtest.Sleep(100 * ms)
	}
	for name, change := range map[string]func(zapper, *hubtest.Stream) *hubtest.Stream{
		"it unsubscribes first": func(z zapper, old *hubtest.Stream) *hubtest.Stream {
			leave(old)
			return z.watch("sport")
		},
		"it waits for the new picture": func(z zapper, old *hubtest.Stream) *hubtest.Stream {
			defer leave(old)
			defer z.play(1)
			return z.watch("sport")
		},
		"it tries a dead channel on the way": func(z zapper, old *hubtest.Stream) *hubtest.Stream {
			leave(old)
			z.watch("dead")
			z.play(4)
			return z.watch("sport")
		},
		"it flicks through several": func(z zapper, old *hubtest.Stream) *hubtest.Stream {
			for _, channel := range []string{"sport", "films", "news", "sport"} {
				leave(old)
				old = z.watch(channel)
			}
			return old
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, cfg := range []viewer.Config{{}, {Ahead: true, Mover: true}} {
				overFull(t, cfg, func(r *hubtest.Rig, z, _ zapper, news *hubtest.Stream) {
					last := change(z, news)
					if z.play(5); last.End != "" || len(z.Records(z.NextID)) < 5 || r.Hub.Stats().Refused > 0 {
						r.Errorf("%+v got %d groups, and then %q", cfg, len(z.Records(z.NextID)), last.End)
					}
				})
			}
		})
	}
}

func TestChangesOfChannelCannotAddUpToADearerSeat(t *testing.T) {
	overFull(t, viewer.Config{}, func(r *hubtest.Rig, z, _ zapper, news *hubtest.Stream) {
		news.Leave()
		sport := z.watch("sport")
		z.play(1)
		sport.Leave()
		dear := z.watch("dear")
		if z.play(1); dear.End != "overloaded" {
			r.Errorf("its subscription's end is %q", dear.End)
		}
	})
}

func TestASecondChannelIsLentToFewAtATimeAndOnlyOnce(t *testing.T) {
	overFull(t, viewer.Config{}, func(r *hubtest.Rig, z, other zapper, news *hubtest.Stream) {
		second, unlent := z.watch("sport"), other.watch("sport")
		if z.play(3); second.End != "overloaded" || unlent.End != "overloaded" || len(other.Records(other.NextID)) > 0 || news.End != "" {
			r.Errorf("the second channels ended with %q and %q, and the first with %q", second.End, unlent.End, news.End)
		}
		z.watch("sport")
		if z.play(1); len(z.Records(z.NextID)) > 0 {
			r.Error("it was lent again")
		}
	})
}
