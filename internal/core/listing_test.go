package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

type idlePuller struct{}

func (idlePuller) Pull(string)    {}
func (idlePuller) Release(string) {}
func (idlePuller) Replaced()      {}

// The router is never run here, as if it were far behind.
func TestCleanExitJustAfterALossEndsNothingBeforeTheRouterKnows(t *testing.T) {
	for lostFirst, want := range map[bool]wire.State{false: wire.Ended, true: wire.Away} {
		var got wire.State
		_, shards := core.Split(core.Config{Name: "in", Directory: noDirectory{}}, []core.Output{{Send: func(_ string, m wire.Message) bool {
			if p, ok := m.(wire.Progress); ok {
				got = p.State
			}
			return true
		}}})
		s, now := shards[0], time.Unix(1000, 0)
		main, _ := s.Sources.Attach(now, "news", "main", 0, idlePuller{})
		backup, _ := s.Sources.Attach(now, "news", "backup", 1, idlePuller{})
		s.Feeds.LinkUp("edge")
		request := wire.Subscribe{ID: 1, Channel: "news", Source: "backup", Track: "video", Hops: []string{"in"}, Want: wire.Want{Keep: media.DefaultBudget}}
		if err := s.Feeds.Receive(now, "edge", request); err != nil {
			t.Fatal(err)
		}
		s.Settle(now)
		main.Leave(now, !lostFirst)
		backup.Leave(now, true)
		if got != want {
			t.Errorf("with the main source lost (%v), the backup's feed reports state %d, want %d", lostFirst, got, want)
		}
	}
}
