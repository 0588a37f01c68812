package core_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// sources names those of a screen's groups, in order and without repeats. A skip counts as one.
func (s *screen) sources() string {
	var names []string
	for i, g := range s.groups {
		if i > 0 && g.Seq != s.groups[i-1].Seq+1 {
			names = append(names, "skip")
		}
		names = append(names, g.Source)
	}
	return strings.Join(slices.Compact(names), " ")
}

func (m *mesh) encodeNews(relay, source string, cost uint32) *encoder {
	return m.encode(relay, "news", source, cost, map[string]*encoded{"video": {declared: true}})
}

func TestABridgeComesFromAnyOtherSourceThatWorks(t *testing.T) {
	m := pair(t)
	main, backup := m.encodeNews("in1", "main", 0), m.encodeNews("in2", "backup", 5)
	m.run(5 * time.Second)
	// Nobody watches the channel itself at these relays.
	notMain, notBackup := m.watch("edge", "news", media.Bridge("main", "video")), m.watch("in2", "news", media.Bridge("backup", "video"))
	m.run(10 * time.Second)
	backup.leave(false)
	m.run(10 * time.Second)
	m.encodeNews("in2", "backup", 5)
	if m.run(7 * time.Second); notMain.sources() != "backup main backup" {
		t.Errorf("just after the standby came back, the bridge had shown %q", notMain.sources())
	}
	main.leave(false)
	notBackup.groups = notBackup.groups[1:] // like any track, it starts on the first whole copy
	m.run(10 * time.Second)
	if notMain.sources() != "backup main backup" || notBackup.sources() != "main backup" || len(notMain.signals)+len(notBackup.signals) > 0 {
		t.Errorf("the bridges showed %q with %v, and %q with %v", notMain.sources(), notMain.signals, notBackup.sources(), notBackup.signals)
	}
	if edge := m.at("edge"); len(edge.switches) > 0 || len(edge.announced) != 1 {
		t.Errorf("the relay logged %v, and announces %v", edge.switches, edge.announced)
	}
}

func TestAPreviewShowsOneSourceAndLeavesViewersAlone(t *testing.T) {
	m := pair(t)
	m.encodeNews("in1", "main", 0)
	backup, edge, path := m.encodeNews("in2", "backup", 5), m.at("edge"), media.Preview("news", "backup")
	m.run(5 * time.Second)
	viewer, preview := m.watch("edge", "news", "video"), m.watch("edge", path, "video")
	m.run(10 * time.Second)
	if tracks := edge.Tracks(); preview.sources() != "backup" || len(tracks) != 1 || len(edge.announced) != 1 {
		t.Errorf("the preview shows %q; the relay lists %+v and announces %v", preview.sources(), tracks, edge.announced)
	}

	backup.leave(false)
	if m.run(10 * time.Second); preview.now != contract.Unavailable {
		t.Errorf("without its source, the preview had %v", preview.signals)
	}
	backup = m.encodeNews("in2", "backup", 5)
	m.run(10 * time.Second)
	backup.leave(true)
	if m.run(3 * time.Second); preview.sources() != "backup skip backup" || preview.now != contract.Ended {
		t.Errorf("the preview showed %q, with %v", preview.sources(), preview.signals)
	}
	if viewer.sources() != "main" || len(viewer.signals) > 0 || len(edge.switches) > 0 || edge.Counters().Delivered != uint64(len(viewer.groups)) {
		t.Errorf("the viewer saw %q, with %v; the relay counts %v and %+v", viewer.sources(), viewer.signals, edge.switches, edge.Counters())
	}
	if core.ShardOf(path, 1000) != core.ShardOf("news", 1000) {
		t.Error("a preview is not in the shard that has its feeds")
	}
}
