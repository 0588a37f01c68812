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

func TestARetiredChannelIsNotMissedAtARelayThatHadTheNewFileFirst(t *testing.T) {
	m := pair(t)
	m.listNews(lineup.Entry{}, "edge", "in1", "in2")
	main := m.encodeNews("in1", "main", 0)
	m.run(5 * time.Second)
	m.at("edge").SetLineup(lineup.New(lineup.Unstated))
	m.run(time.Second)
	main.leave(false)
	m.run(5 * time.Second)
	m.at("in1").SetLineup(lineup.New(lineup.Unstated))
	m.at("in2").SetLineup(lineup.New(lineup.Unstated))
	m.run(5 * time.Second)
	for _, name := range []string{"edge", "in1", "in2"} {
		if lost := m.at(name).Routes.LostChannels(); len(lost) > 0 {
			t.Errorf("%s still misses %v", name, lost)
		}
	}
}
