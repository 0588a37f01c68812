package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/port"
)

var namedPair = lineup.Entry{Sources: []lineup.Source{{Name: "main", Relays: []string{"in1"}}, {Name: "backup", Relays: []string{"in2"}}}}

// To the edge, a dead relay is one that is cut off and may have a source.
func TestAChannelEndsWhileARelayIsDead(t *testing.T) {
	for name, entry := range map[string]lineup.Entry{"unlisted": {}, "listed": namedPair} {
		t.Run(name, func(t *testing.T) {
			knownbug.Always(t, `viewer 0 has had \[.* unavailable`)
			m := pair(t)
			m.listNews(entry, "edge", "in1")
			main := m.startSource("in1", "main", 0)
			s := m.watch("edge", "news", "video")
			m.unlink("edge", "in2")
			m.run(6 * time.Second)
			main.exit(true)
			m.run(10 * time.Second)
			wantCondition(t, port.Ended, s)
		})
	}
}

// Every relay has just restarted, and the standby has yet to get through. To them, it was never started.
func TestAStockSourcesFinishWaitsForAStandbyThatIsReconnecting(t *testing.T) {
	knownbug.Always(t, `viewer 0 has had \[.* ended`)
	m := pair(t)
	m.listNews(namedPair, "edge", "in1", "in2")
	main := m.startSource("in1", "main", 0)
	s := m.watch("edge", "news", "video")
	m.run(6 * time.Second)
	main.exit(true)
	m.run(10 * time.Second)
	wantCondition(t, port.Unavailable, s)
}

// Such a source dials its other address only when its connection ends.
func TestAStockSourceLeavesAnIngressThatIsCutOff(t *testing.T) {
	knownbug.Always(t, `viewer 0 has had \[.* unavailable`)
	m := pair(t)
	main := m.encodeNews("in1", "main", 0)
	s := m.watch("edge", "news", "video")
	m.run(6 * time.Second)
	m.unlink("edge", "in1")
	if m.run(10 * time.Second); main.gone || main.refusal != nil {
		m.encodeNews("in2", "main", 0)
	}
	m.run(10 * time.Second)
	wantCondition(t, port.Flowing, s)
}
