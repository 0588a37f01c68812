package core_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// runUncovered is run, with the covers taken out of some relays' reports, as protocol version 3 has them.
func (m *mesh) runUncovered(relays []string, d time.Duration) {
	var in bytes.Reader
	reader := wire.NewReader(&in, func() time.Time { return m.start })
	for end := m.now.Add(d); m.now.Before(end); m.run(core.TickEvery) {
		for i, p := range m.flight {
			in.Reset(p.data)
			batch, err := reader.Read()
			if err != nil {
				m.t.Fatal(err)
			}
			if report, ok := batch[0].(wire.Progress); ok && slices.Contains(relays, p.from) {
				m.flight[i].data = wire.Append(nil, wire.ForVersion(report, 3), m.start)
			}
		}
	}
}

// wantHalfUpgradedFailover has main die in a pair that is in step, and whose old ingresses give no cover. Each is a second path to the other.
func wantHalfUpgradedFailover(t *testing.T, mainGap, backupGap time.Duration, old ...string) {
	t.Helper()
	m := pair(t)
	m.link("in1", "in2")
	main := m.airVideo("in1", "main", 0, paced(byLibrary, mainGap, 0))
	m.airVideo("in2", "backup", 100, paced(byLibrary, backupGap, 0))
	m.watch("in1", "news", "video")
	m.runUncovered(old, 16*time.Second)
	viewer := m.view("video", media.DefaultBudget)
	m.runUncovered(old, 15*time.Second)
	if got := viewer.groups[len(viewer.groups)-1].Source; got != "main" {
		t.Errorf("with no fault, groups come from %s", got)
	}
	main.leave(false)
	m.runUncovered(old, 30*time.Second)
	viewer.wantUnbroken(t, 0)
	viewer.wantDated(t, 0, 0)
}

func TestAHalfUpgradedPairOfOneFrameRateIsDatedAlike(t *testing.T) {
	for _, old := range []string{"in1", "in2"} {
		for _, gap := range []time.Duration{fullRate, time.Second, 2 * time.Second} {
			t.Run(fmt.Sprint(old, " ", gap), func(t *testing.T) { wantHalfUpgradedFailover(t, gap, gap, old) })
		}
	}
}

func TestASlateInAHalfUpgradedPairIsDatedLikeMain(t *testing.T) {
	for _, old := range []string{"in1", "in2"} {
		t.Run(old, func(t *testing.T) { wantHalfUpgradedFailover(t, fullRate, 2*time.Second, old) })
	}
}

func TestASlateIsDatedLikeMainWhenNeitherIngressGivesACover(t *testing.T) {
	knownbug.Always(t, `misdated by -1\.9|were skipped.*unavailable`)
	wantHalfUpgradedFailover(t, fullRate, 2*time.Second, "in1", "in2")
}
