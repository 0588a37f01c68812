package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/pattern"
)

func TestOneRelaysWidenedEntryClearsNoOtherRelaysAlarm(t *testing.T) {
	m := pair(t)
	m.listNews(lineup.Entry{}, "edge", "in1")
	m.at("in2").SetLineup(lineup.New(lineup.Unstated, lineup.Rule{Match: pattern.MustParse("news")}))
	main := m.encodeNews("in1", "main", 0)
	m.run(5 * time.Second)
	main.leave(false)
	if m.run(5 * time.Second); len(m.at("edge").Routes.LostChannels()) != 1 {
		t.Fatal("the edge never missed the channel")
	}
	m.listNews(lineup.Entry{}, "in2")
	if m.run(5 * time.Second); len(m.at("edge").Routes.LostChannels()) != 1 {
		t.Error("the edge no longer misses the channel")
	}
}
