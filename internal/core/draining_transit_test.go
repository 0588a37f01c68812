package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/status"
)

// twoWays returns a source that the edge reaches through t or u, and the one of those that it uses.
func twoWays(t *testing.T, entry lineup.Entry) (m *mesh, viewer *screen, via func() string) {
	m = newMesh(t, "edge", "t", "u", "in1", "in2")
	for _, ends := range [][2]string{{"edge", "t"}, {"edge", "u"}, {"t", "in1"}, {"u", "in1"}, {"edge", "in2"}} {
		m.link(ends[0], ends[1])
	}
	m.listNews(entry, "in1", "in2")
	m.run(22 * time.Second)
	m.encodeNews("in1", "main", 0)
	viewer = m.watch("edge", "news", "video")
	m.run(10 * time.Second)
	return m, viewer, func() string {
		feeds := m.at("edge").Tracks()[0].Feeds
		return feeds[slices.IndexFunc(feeds, func(r status.Route) bool { return r.State == "active" })].Hops[1]
	}
}

func TestADetourThroughARelayThatDrainsOnlyLendsGroups(t *testing.T) {
	m, viewer, _ := twoWays(t, lineup.Entry{})
	m.at("t").Routes.SetDraining(m.now)
	m.run(5 * time.Second)
	m.at("edge").switches, m.heldUp[[2]string{"in1", "u"}] = nil, m.now.Add(5*time.Second)
	if m.run(10 * time.Second); len(m.at("edge").switches) > 0 || viewer.skipped() > 0 || viewer.longestGap() > 3*time.Second {
		t.Errorf("groups came at %v, with the switches %+v", viewer.times, m.at("edge").switches)
	}
}

func TestATrackLeavesADetourThroughARelayThatDrains(t *testing.T) {
	m, viewer, via := twoWays(t, lineup.Entry{})
	m.at("t").Routes.SetDraining(m.now)
	m.run(5 * time.Second)
	m.heldUp[[2]string{"in1", "u"}] = m.now.Add(1500 * time.Millisecond)
	m.at("u").Feeds.LinkQuiet("in1", true)
	if m.run(1400 * time.Millisecond); via() != "t" {
		t.Fatal("no detour was taken")
	}
	m.at("u").Feeds.LinkQuiet("in1", false)
	if m.run(2 * time.Second); via() != "u" || viewer.skipped() > 0 {
		t.Errorf("the track comes through %s, and %d groups were skipped", via(), viewer.skipped())
	}
}

func TestUnderManualFailbackATransitsCrashChangesNoSource(t *testing.T) {
	for into := 1500 * time.Millisecond; into < 2*time.Second; into += 100 * time.Millisecond {
		m, viewer, via := twoWays(t, lineup.Entry{Manual: true})
		m.encodeNews("in2", "backup", 100)
		m.run(10*time.Second + into)
		crashed := via()
		m.unlink("edge", crashed)
		m.unlink("in1", crashed)
		viewer.mustSee(10*time.Second, "main")
	}
}
