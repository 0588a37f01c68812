package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/status"
)

func TestALostChannelThatLeavesTheLineupIsNotMissed(t *testing.T) {
	for _, after := range []time.Duration{5 * time.Second, 2 * time.Minute} {
		m := pair(t)
		edge := m.at("edge")
		m.listNews(lineup.Entry{}, "edge")
		main := m.encodeNews("in1", "main", 0)
		m.run(5 * time.Second)
		main.leave(false)
		m.run(after)
		if m.listNews(lineup.Entry{Manual: true}, "edge"); len(edge.Routes.LostChannels()) != 1 || edge.Routes.LostSources() != 1 {
			t.Fatalf("%v after its loss, it is not missed", after)
		}
		edge.SetLineup(nil)
		for range 2 {
			if lost := edge.Routes.LostChannels(); len(lost)+edge.Routes.LostSources() > 0 {
				t.Errorf("taken out %v after its loss, %v and %d sources are missed", after, lost, edge.Routes.LostSources())
			}
			m.run(2 * time.Minute)
		}
	}
}

func TestARouteNamesThePathThatIsHeld(t *testing.T) {
	m := newMesh(t, "edge", "in1", "in2", "a", "b")
	for _, l := range [][2]string{{"edge", "in1"}, {"in1", "in2"}, {"edge", "a"}, {"a", "b"}, {"b", "in2"}} {
		m.link(l[0], l[1])
	}
	m.encodeNews("in1", "main", 0)
	m.encodeNews("in2", "backup", 5)
	m.run(5 * time.Second)
	m.watch("edge", "news", "video")
	m.run(10 * time.Second)
	got := m.at("edge").Held(status.Route{Channel: "news", Source: "backup", Hops: []string{"edge", "in1", "in2"}, State: "idle"})
	if fmt.Sprint(got.State, got.HeldHops, got.HeldCost) != "standby[edge a b in2] 8" {
		t.Errorf("%+v", got)
	}
}

func TestNoRouteIsShownAsWorkingSoonAfterBothSourcesStall(t *testing.T) {
	m, main, backup, _ := onAir(t, lineup.Entry{})
	main.gone, backup.gone = true, true
	m.run(1500 * time.Millisecond)
	for _, f := range m.at("edge").Tracks()[0].Feeds {
		if f.State != "failed" {
			t.Errorf("%s is %s", f.Source, f.State)
		}
	}
}

func TestTheDigestFollowsTheListingsAndMakesNoGarbage(t *testing.T) {
	m, main, backup, _ := onAir(t, lineup.Entry{})
	edge, seen := m.at("edge"), map[status.Digest]bool{}
	for i, change := range []func(){func() {}, func() { main.gone = true }, func() { backup.leave(false) }, func() { main.leave(false) }} {
		change()
		m.run(15 * time.Second)
		var got, want status.Digest
		for _, r := range edge.RoutesOf("news") {
			want += status.SourceDigest(r.Channel, r.Source, r.Ingress(), r.Record, r.RecordDue, r.Connected)
		}
		for _, k := range edge.Tracks() {
			want += status.TrackDigest(k.Channel, k.Track, k.Condition)
		}
		allocations := testing.AllocsPerRun(10, func() { got = edge.SourcesDigest() + edge.Digest() })
		if got != want || seen[got] || allocations > 1 {
			t.Errorf("after %d changes it is %x, not %x, or is not new; %v allocations", i, got, want, allocations)
		}
		seen[got] = true
	}
}

func TestARecordFromBeforeASourceHasDeclaredAnythingIsNotFinalAtOnce(t *testing.T) {
	m := pair(t)
	for life := range 5 {
		source := m.encode("in1", "news", "main", 0, nil)
		for _, due := range []bool{true, false} {
			m.run(1200 * time.Millisecond)
			if r := m.at("in1").RoutesOf("news")[0]; r.Record == "" || r.RecordDue != due {
				t.Errorf("at %v, life %d has the record %q, and RecordDue is %v", m.clock(), life, r.Record, r.RecordDue)
			}
		}
		source.leave(false)
		m.run(time.Second)
	}
}

// In a ring, the active path may lead through the standby's ingress. The edge then holds the other way round too.
func TestAPathIsSharedOnlyIfOneRelayIsOnEveryRoute(t *testing.T) {
	for _, c := range []struct {
		links, main, backup string
		shared              bool
	}{
		{"edge-a edge-b a-far b-far", "far", "a", false},
		{"edge-a edge-b a-far b-far", "far", "b", false},
		{"edge-a edge-b a-far b-far", "far", "far", true},
		{"edge-a edge-b a-far", "far", "a", true},
		{"edge-a a-b a-far b-far", "far", "b", true},
	} {
		m := newMesh(t, "edge", "a", "b", "far")
		for link := range strings.FieldsSeq(c.links) {
			from, to, _ := strings.Cut(link, "-")
			m.link(from, to)
		}
		m.encodeNews(c.main, "main", 0)
		m.run(5 * time.Second)
		m.watch("edge", "news", "video")
		m.run(10 * time.Second)
		m.encodeNews(c.backup, "backup", 100)
		m.run(30 * time.Second)
		if k := m.at("edge").Tracks()[0]; k.SharedPath != c.shared || k.NoStandby || len(m.at("edge").switches) > 0 {
			t.Errorf("%+v: the track is %+v, after the switches %v", c, k, m.at("edge").switches)
		}
	}
}

func TestASwitchAfterARelaysOwnPauseSaysSo(t *testing.T) {
	for _, paused := range []bool{false, true} {
		m := pair(t)
		edge := m.at("edge")
		m.encodeNews("in1", "main", 0)
		m.encodeNews("in2", "backup", 100)
		m.watch("edge", "news", "video")
		if m.run(10 * time.Second); paused {
			m.now = m.now.Add(10 * time.Second)
			m.run(2 * time.Second)
		}
		m.unlink("edge", "in1")
		if m.run(3 * time.Second); len(edge.switches) != 1 || edge.switches[0].Paused != paused {
			t.Errorf("paused %v: the switches are %+v", paused, edge.switches)
		}
	}
}
