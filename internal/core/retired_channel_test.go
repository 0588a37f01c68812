package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/lineup"
)

func TestARetiredChannelIsNotMissedByARelayThatStartsLater(t *testing.T) {
	m := pair(t)
	m.listNews(lineup.Entry{}, "edge", "in1", "in2")
	main := m.encodeNews("in1", "main", 0)
	m.run(5 * time.Second)
	main.leave(false)
	m.run(5 * time.Second)
	for _, n := range m.relays {
		n.SetLineup(nil)
	}
	m.run(5 * time.Second)
	m.add("new")
	m.link("new", "edge")
	m.run(5 * time.Second)
	if lost := m.at("new").Routes.LostChannels(); lost != nil {
		t.Errorf("the new relay misses %v", lost)
	}
	main = m.encodeNews("in1", "main", 0)
	m.run(5 * time.Second)
	main.leave(false)
	if m.run(5 * time.Second); len(m.at("new").Routes.LostChannels()) != 1 {
		t.Error("the channel came back and was lost again, and is not missed")
	}
}
