package world_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/check/world"
)

// harmToHLS bounds what some drills with HLS viewers are known to do. journal/known-issues.md has the causes.
var harmToHLS = map[string]harm{
	"outage":                {glitches: 8},
	"edge-silence-defaults": {breaches{p2: 64, p4: 128}, 24, 110},
}

func TestDrillsWithHLSViewers(t *testing.T) {
	t.Parallel()
	files, _ := filepath.Glob(scenarios + "hls/*.yaml")
	if len(files) == 0 {
		t.Fatal("there are no scenarios")
	}
	for _, file := range files {
		name, mark := strings.TrimSuffix(filepath.Base(file), ".yaml"), ""
		known, open := harmToHLS[name]
		if open {
			mark = withinKnownHarm
		}
		sweep(t, name, world.Run{Scenario: file}, 1, mark, func(t *testing.T, r *judge.Report) {
			if r.HLS.Delay.P50 == 0 {
				t.Fatalf("no HLS viewer played:\n%v", r)
			}
			harmOf(r).expectNone(t, r, known)
		})
	}
}

// variantOf returns a scenario's file with one text in place of another.
func variantOf(t *testing.T, name, old, replacement string) string {
	text, err := os.ReadFile(scenarios + name)
	if err != nil || !bytes.Contains(text, []byte(old)) {
		t.Fatalf("%s lacks %q: %v", name, old, err)
	}
	file := filepath.Join(t.TempDir(), "scenario.yaml")
	if err := os.WriteFile(file, bytes.ReplaceAll(text, []byte(old), []byte(replacement)), 0o600); err != nil {
		t.Fatal(err)
	}
	return file
}

func TestDrillsWithPacedParts(t *testing.T) {
	t.Parallel()
	for name, mostDelay := range map[string]float64{"sources": 4000, "edge-crash": 4000, "edge-drain": 4000, "edge-silence": 5500} {
		file := variantOf(t, "hls/"+name+".yaml", " hls: ", " parts: true, hls: ")
		sweep(t, name, world.Run{Scenario: file}, 1, "", func(t *testing.T, r *judge.Report) {
			if delay := r.HLS.Delay.P50; delay == 0 || delay > mostDelay {
				t.Errorf("the median delay is %.0f ms, want at most %.0f", delay, mostDelay)
			}
			harmOf(r).expectNone(t, r, harm{})
		})
	}
}

// They have about as much in hand as the relay needs to find that it is cut off, so some freeze for a moment.
func TestPlayersOfPartsLoseNothingAtARelayThatIsCutOff(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, withinKnownHarm)
	r := run(t, world.Run{Scenario: variantOf(t, "hls/edge-cut-off.yaml", " hls: ", " parts: true, hls: "), Seed: 1})
	harmOf(r).expectNone(t, r, harm{glitches: 18})
}

// Groups that are owed to other viewers go first, and Shaka has only half a second in hand. One freezes in about one seed of thirty.
func TestNoPlayerOfPartsFreezesAtABusyEdge(t *testing.T) {
	t.Parallel()
	knownbug.Sometimes(t, withinKnownHarm)
	r := run(t, world.Run{Scenario: variantOf(t, "hls/bursts.yaml", " hls: ", " parts: true, hls: ")})
	harmOf(r).expectNone(t, r, harm{glitches: 1})
}

func TestNoPlayerOfPartsFreezesInARush(t *testing.T) {
	t.Parallel()
	sweep(t, "rush", world.Run{Scenario: variantOf(t, "hls/rush.yaml", " hls: ", " parts: true, hls: ")}, 3, "", harmsNobody(harm{}))
}

func TestNoShakaFreezesAtItsRelaysCrash(t *testing.T) {
	t.Parallel()
	r := run(t, world.Run{Scenario: scenarios + "hls/edge-crash.yaml", Seed: 11})
	harmOf(r).expectNone(t, r, harm{})
}

// The library's viewers reach a neighbour first, and start its tracks with too little of their past.
func TestNoShakaSkipsAtANeighbourThatLackedItsChannel(t *testing.T) {
	t.Parallel()
	oneSite := variantOf(t, "hls/edge-crash.yaml", "rtt: 80ms", "rtt: 2ms")
	r := run(t, world.Run{Scenario: oneSite, Seed: 15})
	harmOf(r).expectNone(t, r, harm{})
}

func TestNewcomersTakeNoPlayersOpenFiles(t *testing.T) {
	t.Parallel()
	r := run(t, world.Run{Scenario: "testdata/hls-short-of-files.yaml"})
	if r.Groups < 18000 {
		t.Errorf("only %d groups were delivered", r.Groups)
	}
	harmOf(r).expectNone(t, r, harm{})
}

func TestHLSPlayersDoNotOverfillAPortOfUnknownRate(t *testing.T) {
	t.Parallel()
	r := run(t, world.Run{Scenario: "testdata/hls-twice-too-many.yaml"})
	if r.Groups < 9500 {
		t.Errorf("only %d groups were delivered", r.Groups)
	}
	harmOf(r).expectNone(t, r, harm{})
}

func TestHLSPlayersNeedNoEgress(t *testing.T) {
	t.Parallel()
	sweep(t, "crash", world.Run{Scenario: "testdata/hls-full-site-crash.yaml"}, 1, withinKnownHarm, func(t *testing.T, r *judge.Report) {
		if r.Groups < 13500 { // more are admitted than one edge carries, and those who are refused then skip
			t.Errorf("only %d groups were delivered", r.Groups)
		}
		harmOf(r).expectNone(t, r, harm{breaches{p2: 330, p4: 60}, 150, 650})
	})
	// A port that is overfull for good is late with some groups too.
	sweep(t, "tiny-port", world.Run{Scenario: "testdata/hls-tiny-port.yaml"}, 1, withinKnownHarm, harmsNobody(harm{breaches{p2: 180, p3: 12, p4: 35}, 70, 310}))
}
