package world_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/check/world"
)

const scenarios = "../../../scenarios/"

// offTarget are the drills that miss a target, most of them by going beyond its conditions. They are held to the promises alone.
var offTarget = []string{
	"faults/starved-edge", "faults/starved-failover",
	"faults/last-resort", "faults/narrow-link", "faults/tight-links", "faults/viewers", "successors/pair", "successors/real-bitrate",
}

// knownBreaches are in docs/known-issues.md.
var knownBreaches = map[string]string{
	"lines/early-fault": stockResumesLate, "lines/lossy": stockResumesLate,
	"faults/slow-links": `(?s)viewers froze and 0 skipped.*slow links +gray[^\n]*MISSED.*Promises held|over its target.*slow links +gray[^\n]*MISSED.*Promises held`,
	"lines/narrow-move": `P1 held\s+P2 BREACHED(?s:.*)P3 held\s+P4 held\s+P5 held`,
}

const stockResumesLate = `P1 held\s+P2 BREACHED\s+.*\(stock, .*no group that ended after the fault(?s:.*)P3 held\s+P4 held\s+P5 held`

func TestDrills(t *testing.T) {
	t.Parallel()
	for folder, seeds := range map[string]uint64{"ci": 4, "faults": 1, "lines": 1, "successors": 1} {
		files, _ := filepath.Glob(scenarios + folder + "/*.yaml")
		if len(files) == 0 {
			t.Fatalf("%s has no scenarios", folder)
		}
		for _, file := range files {
			name, check := strings.TrimSuffix(strings.TrimPrefix(file, scenarios), ".yaml"), onTarget
			if folder == "lines" || slices.Contains(offTarget, name) {
				check = held
			}
			sweep(t, name, world.Run{Scenario: file}, seeds, knownBreaches[name], check)
		}
	}
}
