package world_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/world"
)

const scenarios = "../../../scenarios/"

// miss is how far a drill is from its targets.
type miss struct {
	froze int     // viewers
	over  float64 // ms by which a hit exceeds its target's maximum
}

// offTarget are the drills that keep the promises but miss a target, most of them by going beyond its conditions.
var offTarget = map[string]miss{
	"faults/starved-edge": {0, 300}, "faults/starved-failover": {0, 300}, "successors/real-bitrate": {0, 300},
	"faults/last-resort": {10, 800}, "faults/narrow-link": {0, 800}, "faults/tight-links": {0, 1000}, "successors/pair": {0, 600},
}

func (known miss) expectNone(t *testing.T, r *judge.Report) {
	whole(t, r)
	got := miss{froze: r.Froze}
	for _, h := range r.Hits {
		got.over = max(got.over, h.Max-h.TargetMax)
	}
	switch {
	case got.froze > known.froze || got.over > known.over:
		t.Fatalf("%+v:\n%v", got, r)
	case got != miss{}:
		t.Fatalf("no more harm than is known: %+v", got)
	}
}

// knownBreaches are in journal/known-issues.md.
var knownBreaches = map[string]string{
	"faults/slow-links": `(?s)viewers froze and 0 skipped.*slow links +gray[^\n]*MISSED.*Promises held|over its target.*slow links +gray[^\n]*MISSED.*Promises held`,
	"lines/early-fault": stockResumesLate, "lines/lossy": stockResumesLate,
}

const stockResumesLate = `delivered, 0 skipped.* max [23]\d{3} ms(?s:.*)P1 held\s+P2 BREACHED\s+.*\(stock, .*no group that ended after the fault(?s:.*)P3 held\s+P4 held\s+P5 held`

// skipNothing are the drills on poor lines in which viewers may only freeze.
var skipNothing = []string{"lines/lossy-move", "lines/narrow-move", "lines/several-tracks"}

func whole(t *testing.T, r *judge.Report) {
	if held(t, r); r.Skipped > 0 {
		t.Fatalf("%d viewers skipped:\n%v", r.Skipped, r)
	}
}

func TestDrills(t *testing.T) {
	t.Parallel()
	for folder, seeds := range map[string]uint64{"ci": 4, "faults": 1, "lines": 1, "successors": 1} {
		files, _ := filepath.Glob(scenarios + folder + "/*.yaml")
		if len(files) == 0 {
			t.Fatalf("%s has no scenarios", folder)
		}
		for _, file := range files {
			name, check := strings.TrimSuffix(strings.TrimPrefix(file, scenarios), ".yaml"), onTarget
			mark := knownBreaches[name]
			if known, ok := offTarget[name]; ok {
				check, mark = known.expectNone, withinKnownHarm
			}
			if folder == "lines" {
				check = held
			}
			if slices.Contains(skipNothing, name) {
				check = whole
			}
			sweep(t, name, world.Run{Scenario: file}, seeds, mark, check)
		}
	}
}

func TestARateThatWasFoundHoldsNoMoversHandshakesBack(t *testing.T) {
	t.Parallel()
	sweep(t, "found-port", world.Run{Scenario: "testdata/found-port.yaml"}, 1, "", unharmed)
}

func TestAYoungTrackLeavesAStalledSourceWithinTheTarget(t *testing.T) {
	t.Parallel()
	sweep(t, "young-tracks", world.Run{Scenario: "testdata/young-tracks.yaml"}, 1, "", func(t *testing.T, r *judge.Report) {
		if unharmed(t, r); len(r.Hits) == 0 || slices.ContainsFunc(r.Hits, func(h judge.Hit) bool { return h.P99 > h.TargetP99 }) {
			t.Fatal(r)
		}
	})
}

func TestMoversOnANarrowLineSkipNothingAtABusyRelay(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile(scenarios + "lines/narrow-move.yaml")
	if err != nil {
		t.Fatal(err)
	}
	busy := strings.Replace(string(text), "\nmesh:", "\nmesh:\n  machine: {cores: 1, speed: 3%}", 1)
	sweep(t, "narrow-move", world.Run{Scenario: saved(t, busy)}, 1, "", whole)
}

func TestNarrowLinesAreNotTakenForThePort(t *testing.T) {
	t.Parallel()
	sweep(t, "narrow-crowd", world.Run{Scenario: scenarios + "lines/narrow-crowd.yaml"}, 3, "", func(t *testing.T, r *judge.Report) {
		if whole(t, r); r.Refusals > 0 {
			t.Errorf("%d were refused", r.Refusals)
		}
	})
}

func TestMoversOnANarrowLineSkipNothingIfEgressIsStated(t *testing.T) {
	t.Parallel()
	sweep(t, "narrow-move", world.Run{Scenario: scenarios + "lines/narrow-move.yaml", Flags: []string{"--egress", "1Gbit"}}, 2, "", whole)
}
