package sim

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/check/knownbug"
)

const ms = time.Millisecond

// pass runs a scenario that must break no rule.
func pass(t *testing.T, text string) Result {
	t.Helper()
	r, err := Run("scenario", text, nil)
	if err != nil {
		t.Fatalf("%v\n%s", err, text)
	}
	if r.Breach != nil {
		t.Fatalf("%v\nRun it with: go run ./bench/sim -trace FILE\n\n%s", r.Breach, Shrink(text, r.Breach.Rule))
	}
	return r
}

// openInSomeRuns are scenarios with a second bug, which any change in the order of messages may bring out or hide.
// See journal/bugs/two-saved-scenarios-fail-on-some-seeds.md.
var openInSomeRuns = map[string]string{
	"first-viewer-while-a-slow-link-returns.yaml": `P2 at 24\.\d+s: .* group 1000011 was skipped with no failover`,
	"unstamped-whole-groups-outlast-jitter.yaml":  `P2 at 1[56]\.\d+s: .* 1 groups were skipped before group 1000030`,
}

func TestSavedScenarios(t *testing.T) {
	files, err := filepath.Glob("testdata/*.yaml")
	if err != nil || len(files) == 0 {
		t.Fatal("no scenarios", err)
	}
	for _, file := range files {
		t.Run(strings.TrimSuffix(filepath.Base(file), ".yaml"), func(t *testing.T) {
			t.Parallel()
			if reason, open := openInSomeRuns[filepath.Base(file)]; open {
				knownbug.Sometimes(t, reason)
			}
			text, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			pass(t, string(text))
			draft, _ := scenario.Draft(string(text)) // it has just run
			pass(t, Declaring(draft).String())
		})
	}
}

func TestTheDrillsOfCIRunHereToo(t *testing.T) {
	files, _ := filepath.Glob("../../../scenarios/ci/*.yaml")
	ran := 0
	for _, file := range files {
		s, err := scenario.Read(file)
		if err != nil {
			t.Fatal(err)
		}
		if text, _ := os.ReadFile(file); s.CheckSimulated() == nil {
			r := pass(t, string(text))
			if report := judge.Verdict(r.Plan, r.Record); report.Outcome != judge.Held || report.Groups == 0 {
				t.Errorf("%s:\n%v", file, report)
			}
			ran++
		}
	}
	if ran == 0 {
		t.Error("none could run")
	}
}

func TestSeeds(t *testing.T) {
	seeds := uint64(250)
	if testing.Short() {
		seeds = 10
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			pass(t, Mixed(Random(seed), seed).String())
			pass(t, Declaring(Crowded(seed)).String())
		})
	}
}

// diamond has its viewer two hops and an 80 ms round trip from each source.
type diamond struct {
	main, spare string // more keys for the sources
	declared    bool
	shape       string // more keys for the channel
	links       string // more links
	third       string // one more source
	viewers     string // in place of one at the edge
}

func (d diamond) with(faults ...string) string {
	if d.viewers == "" {
		d.viewers = "{at: [edge], join: 1s}"
	}
	if d.spare == "" {
		d.spare = "cost: 1"
	}
	return fmt.Sprintf(`
mesh:
  links: [{between: [edge, left, a], rtt: 40ms}, {between: [edge, right, b], rtt: 40ms}, {between: [left, right], rtt: 40ms}, {between: [a, b], cost: 5, rtt: 40ms}, %s]
channels:
  - {path: news/one, bitrate: 61.44kbit, keyframe: 1, sources: [{name: main, at: [a], guessed: %v, %s}, {name: spare, at: [b], guessed: %[2]v, %[4]s}, %s], %s}
viewers: [%s]
faults:
%s`, d.links, !d.declared, d.main, d.spare, d.third, d.shape, d.viewers, list(faults))
}

func list(faults []string) (text string) {
	for _, f := range faults {
		text += "  - {" + f + "}\n"
	}
	return text
}

// The targets of faults in a diamond.
const (
	main  = "sources: {name: main}"
	spare = "sources: {name: spare}"
)

func TestHitsAtEveryPositionInTheGroup(t *testing.T) {
	const planned, crash, silent, gray = 250 * ms, 400 * ms, 600 * ms, 900 * ms
	// Hits are greatest around a group's last frame.
	positions := []time.Duration{0, 700 * ms, 1400 * ms, 1700 * ms, 1850 * ms, 1930 * ms, 1960 * ms, 1980 * ms}
	if testing.Short() {
		positions = positions[6:7]
	}
	for fault, target := range map[string]time.Duration{
		"drain, relays: [left]": planned, "drain, relays: [a]": planned, "kill, " + spare: planned, "exit, " + main: planned,
		"reprice, links: [[edge, left]], cost: 9": planned,

		"kill, " + main: crash, "kill, relays: [a]": crash, "kill, relays: [left]": crash, "reset, links: [[left, a]]": crash,

		"stall, " + main: silent, "power-off, relays: [a]": silent, "pause, relays: [left]": silent,
		"cut-one-way, links: [[a, left]]": silent, "isolate, relays: [a, left]": silent,

		"slow, " + main: gray, "lag, by: 10s, " + main: gray,
		"slow, links: [[left, a]], rate: 49.152kbit": gray, "starve, speed: 13%, relays: [left]": gray,
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			var worst time.Duration
			for _, skew := range [][2]time.Duration{{0, 0}, {0, 500 * ms}, {500 * ms, 0}} {
				const usual = 40 * ms
				d := diamond{main: fmt.Sprint("skew: ", skew[0]), spare: fmt.Sprint("cost: 1, skew: ", skew[1])}
				for _, at := range positions {
					text := d.with(fmt.Sprint("do: ", fault, ", for: 8s, at: ", 12*time.Second+skew[0]+at))
					if worst = max(worst, pass(t, text).Lateness()-usual); worst > target {
						t.Fatalf("a hit of %v against %v:\n%s", worst, target, text)
					}
				}
			}
			t.Logf("worst hit %v", worst.Round(ms))
		})
	}
}

// The last fault strikes at every position, while the others spoil the standby or its path.
func TestHitsWhileTheStandbyIsInTrouble(t *testing.T) {
	const usual, stall, reset = 40 * ms, "do: stall, " + main, "do: reset, links: [[left, a]]"
	const slow, truncate = "do: slow, at: 9s, for: 9s, links: ", "do: truncate, at: 12.1s, " + spare
	for i, c := range []struct {
		trouble      []string
		fault, third string
		target       time.Duration
	}{
		{[]string{slow + "[[right, b]], by: 700ms"}, stall, "", 250 * ms},
		{[]string{slow + "[[edge, right]], by: 700ms"}, "do: power-off, relays: [a]", "", 250 * ms},
		{[]string{slow + "[[right, b]], rate: 30.72kbit"}, stall, "", 600 * ms},
		{[]string{"do: kill, at: 11s, for: 2.5s, " + spare}, reset, "", 150 * ms},
		{[]string{truncate}, stall, "{name: third, at: [right], cost: 9, guessed: true}", 250 * ms},
		{[]string{slow + "[[right, a]], by: 400ms", truncate}, "do: cut-one-way, links: [[left, edge]]", "", 400 * ms},
		{[]string{"do: stall, at: 13.6s, for: 2s, " + spare}, reset, "", 250 * ms},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			var worst time.Duration
			d := diamond{third: c.third, links: "{between: [left, b], cost: 3, rtt: 40ms}, {between: [right, a], cost: 3, rtt: 40ms}"}
			for _, at := range []time.Duration{0, 1000 * ms, 1700 * ms, 1900 * ms, 1960 * ms} {
				text := d.with(append(c.trouble, fmt.Sprint(c.fault, ", for: 4s, at: ", 12*time.Second+at))...)
				if worst = max(worst, pass(t, text).Lateness()-usual); worst > c.target {
					t.Fatalf("a hit of %v against %v:\n%s", worst, c.target, text)
				}
			}
			t.Logf("worst hit %v", worst.Round(ms))
		})
	}
}

func TestAGroupThatBothSourcesCutShortWaitsForNoOtherPath(t *testing.T) {
	// A stall of both has sent the edge looking for other paths, which it still watches.
	// Their count of frames has varied before, or the group would be skipped.
	const truncate = "do: truncate, finish: true, sources: {role: both}, at: "
	text := diamond{}.with(truncate+"7.5s", "do: stall, sources: {role: both}, at: 10.2s, for: 1.5s", truncate+"13.5s")
	var trace strings.Builder
	if r, err := Run("scenario", text, &trace); err != nil || r.Breach != nil {
		t.Fatal(err, r.Breach)
	}
	if line := regexp.MustCompile(`\S+ edge video: group 1000006`).FindString(trace.String()); !strings.HasPrefix(line, "13.") {
		t.Errorf("the group ended at 13.5 s: %q", line)
	}
}

func TestAGroupThatBothSourcesAreKnownToCutShortHoldsUpNoOther(t *testing.T) {
	text := diamond{}.with("do: stall, sources: {role: both}, at: 10.2s, for: 1.5s", "do: truncate, finish: true, sources: {role: both}, at: 13.5s")
	var trace strings.Builder
	if r, err := Run("scenario", text, &trace); err != nil || r.Breach != nil {
		t.Fatal(err, r.Breach)
	}
	if lines := regexp.MustCompile(`\S+ edge video: group 100000[67]`).FindAllString(trace.String(), -1); len(lines) != 1 || !strings.HasPrefix(lines[0], "16.0") {
		t.Errorf("the next group ended at 16 s: %q", lines)
	}
}

func TestAnEdgeThatIsCutOffSoonSaysSo(t *testing.T) {
	r := pass(t, diamond{}.with("do: isolate, relays: [edge], at: 12.5s, for: 3s"))
	if after := r.CutOff - 12500*ms; after <= 0 || after > 500*ms {
		t.Errorf("after %v", after)
	}
	if r := pass(t, diamond{}.with("do: isolate, relays: [a, left], at: 12.5s, for: 3s")); r.CutOff != 0 {
		t.Errorf("at %v, with a standby in reach", r.CutOff)
	}
}

// oneSource is a scenario without its mesh, and open for more faults.
const oneSource = `
channels: [{path: news/one, frames: 50, bitrate: 51.2kbit, keyframe: 1, sources: [{name: main, at: [a], guessed: true}]}]
viewers: [{at: [edge], join: 1s}]
faults:
`

func TestAStarvedEdgeThatGetsNothingSaysSo(t *testing.T) {
	const text = "mesh: {links: [{between: [edge, a], rtt: 20ms}]}" + oneSource + "  - {do: slow, links: [[edge, a]], rate: 2.56kbit, at: 12.5s, for: 5s}\n"
	if r := pass(t, text+"  - {do: starve, relays: [edge], speed: 13%, at: 12.5s, for: 5s}"); r.CutOff == 0 || r.CutOff > 15500*ms {
		t.Errorf("at %v", r.CutOff)
	}
	if r := pass(t, text); r.CutOff != 0 {
		t.Errorf("at %v, though only the link is slow", r.CutOff)
	}
}

func TestASlowAnswerIsNoCutOff(t *testing.T) {
	r := pass(t, `
mesh:
  links:
    - {between: [edge, left, a], rtt: 20ms}
    - {between: [edge, mid], cost: 2, rtt: 20ms}
    - {between: [mid, right, a], rtt: 20ms}
    - {between: [edge, far, a], cost: 5, rtt: 20ms}`+oneSource+`
  - {do: slow, links: [[edge, far]], by: 200ms, at: 12s, for: 5s}
  - {do: kill, relays: [left, right], at: 12.5s}`)
	if r.CutOff != 0 {
		t.Errorf("at %v, with a path whose links are all heard", r.CutOff)
	}
}

func TestASiteThatWasCutOffSaysSoWhenItsOwnSourceFails(t *testing.T) {
	for _, do := range []string{"kill", "exit", "stall"} {
		for _, viewers := range []string{"", "{at: [left], join: 19s}"} { // a relay that never had a route to the standby
			text := diamond{viewers: viewers}.with("do: isolate, relays: [edge, left, a], at: 10s", "at: 25.9s, do: "+do+", "+main)
			if after := pass(t, text).CutOff - 25900*ms; after <= 0 || after > 500*ms {
				t.Errorf("after %v:\n%s", after, text)
			}
		}
	}
	if r := pass(t, diamond{}.with("do: kill, at: 10s, "+spare, "do: kill, at: 25.9s, "+main)); r.CutOff != 0 {
		t.Errorf("at %v, though no relay has a source", r.CutOff)
	}
}

func TestASeedRepeatsExactly(t *testing.T) {
	for seed := range uint64(5) {
		var traces [2]strings.Builder
		for i := range traces {
			if _, err := Run("seed", Near(Random(seed), seed).String(), &traces[i]); err != nil {
				t.Fatal(err)
			}
		}
		if traces[0].String() != traces[1].String() {
			t.Errorf("seed %d: two runs differ", seed)
		}
	}
}

func TestAWrongScenarioNamesItsLine(t *testing.T) {
	for fault, want := range map[string]string{
		"do: explode, relays: [a]":                   "must be one of",
		"do: kill, sources: {name: nobody}":          "matches only 0 sources",
		"do: move, to: nowhere, " + main:             "no relay is called",
		"do: step-clock, relays: [a], outside: true": "only hitless drill can do this",
	} {
		if _, err := Run("f.yaml", diamond{}.with(fault), nil); err == nil || !strings.HasPrefix(err.Error(), "f.yaml:8:") || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", fault, err)
		}
	}
}

func TestShrinkKeepsAChannelsShapeAndSources(t *testing.T) {
	kept := []string{"bitrate: 8kbit", "group: 1s", "frames: 5", "keyframe: 1", "name: main"}
	got := Shrink(fmt.Sprintf(`mesh: {links: [{between: [edge, a]}]}
channels:
  - path: news/one
    %s
    sources:
      - {%s, at: [a]}
viewers: [{at: [edge], expect: nobody}]
`, strings.Join(kept[:4], "\n    "), kept[4]), "expectation")
	for _, line := range kept {
		if !strings.Contains(got, line) {
			t.Errorf("%q is gone:\n%s", line, got)
		}
	}
}

func TestShrinkKeepsOnlyWhatBreaksTheRule(t *testing.T) {
	text := diamond{viewers: "{at: [edge], join: 1s, expect: nobody}"}.with("do: cut, links: [[a, b]], at: 5s")
	if got := Shrink(text, "expectation"); strings.Contains(got, "cut") || strings.Contains(got, "cost") || !strings.Contains(got, "nobody") {
		t.Error(got)
	}
}

func TestARunEndsWhenAnInvariantBreaksBeforeItHasSettled(t *testing.T) {
	w, err := newWorld("scenario", diamond{}.with("do: cut, links: [[a, b]], at: 5s, for: 1s"), nil)
	if err != nil {
		t.Fatal(err)
	}
	w.After(8*time.Second, func() { w.breach("spin", "planted") })
	if w.play(); w.result.Breach == nil || w.result.Breach.Rule != "spin" {
		t.Error(w.result.Breach)
	}
}
