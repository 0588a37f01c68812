package core_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/media"
)

func TestChannelHasRoomForItsTracksBesideAsManyGuesses(t *testing.T) {
	n := core.New(core.Config{Name: "edge"})
	for i := range 2*media.MaxTracks + 1 {
		_, err := n.Watch(time.Now(), "news", fmt.Sprint(i), media.DefaultBudget, struct{ port.Sink }{})
		if errors.Is(err, core.ErrTooMany) != (i == 2*media.MaxTracks) {
			t.Fatalf("track %d: %v", i, err)
		}
	}
}

type signals struct {
	port.Sink
	last port.Condition
}

func (s *signals) Signal(c port.Condition, _ string) { s.last = c }

type noDirectory struct{}

func (noDirectory) Announce(string, bool) {}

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
		if (sink.last == port.Unavailable) == slices.Contains(closed, i) {
			t.Errorf("track %d was last told %d", i, sink.last)
		}
	}
}
