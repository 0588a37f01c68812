package admin

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/daemon/report"
	"github.com/hitless/hitless/internal/format/pattern"
)

func reportOf(relay fakeRelay, own *lineup.Lineup) report.Report {
	s := server{relay: relay, process: func() Process { return Process{Lineup: own} }}
	return s.report(query{limit: 10, channel: "news"})
}

func TestATakeShowsWhileNoSourceIsConnected(t *testing.T) {
	take := status.Take{Channel: "news", Source: "backup", Holder: "alice", Relay: "a", Version: 1}
	c := reportOf(fakeRelay{ready: true, lost: []string{"news"}, take: take}, nil).Chosen
	if c.Take != take || !strings.Contains(c.Choice, "backup was taken by alice") {
		t.Errorf("the channel has %+v and %q", c.Take, c.Choice)
	}
}

func TestTheRelaysViewersAreThoseOfItsChannels(t *testing.T) {
	waiting := []status.Track{{Channel: "news", Condition: "unavailable", Viewers: 1}, {Channel: "sport", Condition: "flowing", Viewers: 2}}
	if got := reportOf(fakeRelay{ready: true, tracks: waiting}, nil).Viewers; got != 3 {
		t.Errorf("it has %d viewers", got)
	}
}

func TestEachListedSourceCountsOnce(t *testing.T) {
	own := lineup.New(lineup.Unstated, lineup.Rule{Match: pattern.Subtree("news"), Entry: lineup.Entry{Sources: []lineup.Source{{Name: "main"}, {Name: "backup"}}}})
	got := reportOf(fakeRelay{ready: true, lost: []string{"news"}, lostSources: 1}, own).Totals.Sources
	if got["lost"] != 1 || got["missing"] != 1 {
		t.Errorf("one source was lost and one never came, and the totals are %v", got)
	}
}

func TestASourceThatHasJustConnectedHasNotFailed(t *testing.T) {
	for ago, want := range map[time.Duration]string{2 * time.Second: "starting", time.Minute: "failed"} {
		route := status.Route{Channel: "news", Source: "main", Hops: []string{"a"}, State: "failed", Connected: time.Now().Add(-ago), Record: health.Record{Waiting: true}.Encode()}
		relay := fakeRelay{ready: true, routes: []status.Route{route}, tracks: []status.Track{{Channel: "news", Condition: "flowing", Viewers: 1, Feeds: []status.Route{route}}}}
		if got := reportOf(relay, nil).Chosen.Routes[0].State; got != want {
			t.Errorf("after %v it is %s", ago, got)
		}
	}
}

func TestATakeOfASourceThatHasJustDiedSaysSo(t *testing.T) {
	if _, err := vetTake(report.Channel{Name: "news", Up: map[string]bool{"main": true}}, nil, "backup", time.Now()); err == nil || !strings.Contains(err.Error(), "is connected") {
		t.Errorf("the answer is %v", err)
	}
}

func TestASlateIsListedAndHidesNoAlarm(t *testing.T) {
	slate := status.Route{Channel: "news", Source: "slate", Hops: []string{"a"}, State: "active", Slate: true}
	main := status.Route{Channel: "news", Source: "main", Hops: []string{"a"}, State: "idle"}
	for want, relay := range map[report.Risk]fakeRelay{
		report.OffAir:    {ready: true, routes: []status.Route{slate}, lost: []string{"news"}},
		report.NoStandby: {ready: true, routes: []status.Route{main, slate}},
	} {
		if c := reportOf(relay, nil).Chosen; len(c.Risks) != 1 || c.Risks[0] != want || !c.Routes[len(c.Routes)-1].Slate || c.Sources != len(relay.routes)-1 {
			t.Errorf("for %s the channel is %+v", want, c)
		}
	}
}

func TestATakenSlateThatHasFailedIsARisk(t *testing.T) {
	slate := status.Route{Channel: "news", Source: "slate", Hops: []string{"a"}, State: "idle", Slate: true}
	main := status.Route{Channel: "news", Source: "main", Hops: []string{"a"}, State: "idle"}
	for name, relay := range map[string]fakeRelay{
		"working": {routes: []status.Route{main, slate}},
		"gone":    {routes: []status.Route{main}},
		"hung":    {routes: []status.Route{main, slate}, tracks: []status.Track{{Channel: "news", Condition: "flowing", SlateFailed: true}}},
	} {
		relay.ready, relay.take = true, status.Take{Channel: "news", Source: "slate", Holder: "alice", Relay: "a", Version: 1}
		if risks := reportOf(relay, nil).Chosen.Risks; slices.Contains(risks, report.SlateFailed) == (name == "working") {
			t.Errorf("with a slate that is %s the risks are %v", name, risks)
		}
	}
}
