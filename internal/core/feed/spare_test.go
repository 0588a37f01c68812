package feed_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/wire"
)

func TestASharedFeedIsPrimaryWhileAnyRequestIs(t *testing.T) {
	var asked wire.Want
	r := newTransit(t)
	r.table = feed.NewTable(feed.Config{Name: "t", Send: func(_ string, m wire.Message) bool {
		switch m := m.(type) {
		case wire.Subscribe:
			asked = m.Want
		case wire.Update:
			asked = m.Want
		}
		return true
	}})
	for _, peer := range []string{"u", "e", "f"} {
		r.table.LinkUp(peer)
	}
	spare := carry(7)
	spare.Spare = true
	for _, step := range []struct {
		peer  string
		m     wire.Message
		spare bool
	}{
		{"e", subscribe(1, "u", spare), true},
		{"f", subscribe(1, "u", wire.Want{Keep: spare.Keep}), true},
		{"f", wire.Update{ID: 1, Want: carry(7)}, false},
		{"f", wire.Unsubscribe{ID: 1}, true},
		{"e", wire.Update{ID: 1, Want: carry(7)}, false},
	} {
		r.now = r.now.Add(time.Second)
		if r.from(step.peer, step.m); !asked.Carry || asked.Spare != step.spare {
			t.Fatalf("after %+v from %s it asks for %+v", step.m, step.peer, asked)
		}
	}
}
