package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/lineup"
)

func TestOneRelaysPassingEditClearsNoOtherRelaysAlarm(t *testing.T) {
	m := pair(t)
	m.listNews(lineup.Entry{}, "edge", "in1", "in2")
	main := m.encodeNews("in1", "main", 0)
	m.run(5 * time.Second)
	main.leave(false)
	m.run(5 * time.Second)
	m.at("in2").SetLineup(nil)
	m.run(5 * time.Second)
	m.listNews(lineup.Entry{}, "in2")
	if m.run(5 * time.Second); len(m.at("edge").Routes.LostChannels()) != 1 {
		t.Error("the edge no longer misses the channel")
	}
}
