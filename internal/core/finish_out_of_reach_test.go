package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/lineup"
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
			wantCondition(t, contract.Ended, s)
		})
	}
}

// Every relay has just restarted, and the standby has yet to get through. To them, it was never started.
func TestAStockSourcesFinishWaitsForAStandbyThatIsReconnecting(t *testing.T) {
	m := pair(t)
	m.listNews(namedPair, "edge", "in1", "in2")
	main := m.startSource("in1", "main", 0)
	s := m.watch("edge", "news", "video")
	m.run(6 * time.Second)
	main.exit(true)
	m.run(10 * time.Second)
	wantCondition(t, contract.Unavailable, s)
	m.run(9 * time.Second) // it has had its time to come
	wantCondition(t, contract.Ended, s)
}

func TestTheOnlyRelayWaitsForAListedStandbyOnlyWhileItIsYoung(t *testing.T) {
	for age, want := range map[time.Duration]contract.Condition{5 * time.Second: contract.Unavailable, time.Minute: contract.Ended} {
		m := newMesh(t, "in1")
		m.listNews(lineup.Entry{Sources: []lineup.Source{{Name: "backup", Relays: []string{"in1"}}, {Name: "main", Relays: []string{"in1"}}}}, "in1")
		m.run(age)
		main, s := m.startSource("in1", "main", 0), m.watch("in1", "news", "video")
		m.run(6 * time.Second)
		main.exit(true)
		m.run(10 * time.Second)
		wantCondition(t, want, s)
	}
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
	wantCondition(t, contract.Flowing, s)
}
