package core_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

func TestChannelHasRoomForItsTracksBesideAsManyGuesses(t *testing.T) {
	n := core.New(core.Config{Name: "edge"})
	for i := range 2*media.MaxTracks + 1 {
		_, err := n.Watch(time.Now(), "news", fmt.Sprint(i), media.DefaultBudget, struct{ contract.Sink }{})
		if errors.Is(err, core.ErrTooMany) != (i == 2*media.MaxTracks) {
			t.Fatalf("track %d: %v", i, err)
		}
	}
}

type signals struct {
	contract.Sink
	last contract.Condition
}

func (s *signals) Signal(c contract.Condition, _ string) { s.last = c }

type noDirectory struct{}

func (noDirectory) Announce(string, bool) {}
func (noDirectory) Resumed(_, _ string)   {}

func TestTracksKeepTheirTimersWhenOthersClose(t *testing.T) {
	n, now := core.New(core.Config{Name: "edge", Directory: noDirectory{}}), time.Unix(1000, 0)
	sinks, watches := make([]signals, 6), make([]*core.Watch, 6)
	for i := range watches {
		watches[i], _ = n.Watch(now, fmt.Sprint(i), "video", media.DefaultBudget, &sinks[i])
	}
	n.Settle(now)
	closed := []int{0, 4, 5}
	for _, i := range closed {
		watches[i].Close(now)
	}
	for end := now.Add(9 * time.Second); now.Before(end); now = now.Add(core.TickEvery) {
		n.Tick(now)
		n.Settle(now)
	}
	for i, sink := range sinks {
		if (sink.last == contract.Unavailable) == slices.Contains(closed, i) {
			t.Errorf("track %d was last told %d", i, sink.last)
		}
	}
}

type quietSink struct{ signals }

func (quietSink) Info(media.Info)           {}
func (quietSink) Open(media.Seq, time.Time) {}
func (quietSink) Append(media.Frame)        {}
func (quietSink) Cut()                      {}
func (quietSink) Deliver(*media.Group)      {}

func TestATrackThatHasEndedIsLetGoSomeMinutesAfterItsViewers(t *testing.T) {
	for _, track := range []string{"video", "catalog.json"} {
		n, now := core.New(core.Config{Name: "edge", Directory: noDirectory{}}), time.Unix(1000, 0)
		run := func(d time.Duration) {
			for end := now.Add(d); now.Before(end); now = now.Add(5 * core.TickEvery) {
				n.Tick(now)
				n.Settle(now)
			}
		}
		source, _ := n.Sources.Attach(now, "news", "main", 0, idlePuller{})
		var sink quietSink
		watch, _ := n.Watch(now, "news", track, media.DefaultBudget, &sink)
		run(time.Second)
		source.Info(track, media.Info{Timescale: 1000})
		source.Begin(now, track, 1)
		source.Frame(now, track, 1, media.AppendFrame(nil, 0, []byte("{}")))
		source.End(now, track, 1)
		run(time.Second)
		source.TrackOver(now, track, true)
		run(10 * time.Second)
		watch.Close(now)
		if run(time.Minute); len(n.Watches()) != 1 {
			t.Fatalf("%s did not linger in condition %d", track, sink.last)
		}
		if run(5 * time.Minute); len(n.Watches()) != 0 {
			t.Errorf("%s is still being spliced", track)
		}
	}
}
