package sim

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

// pass runs a script that must break no rule.
func pass(t *testing.T, script string) Result {
	t.Helper()
	r, err := Run(script, nil)
	if err != nil {
		t.Fatal(err)
	}
	if r.Breach != nil {
		t.Fatalf("%v\nRun it with: go run ./bench/sim -trace FILE\n\n%s", r.Breach, Shrink(script, r.Breach.Rule))
	}
	return r
}

func TestScripts(t *testing.T) {
	files, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(files) == 0 {
		t.Fatal("no scripts", err)
	}
	for _, file := range files {
		t.Run(strings.TrimSuffix(filepath.Base(file), ".txt"), func(t *testing.T) {
			t.Parallel()
			script, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			pass(t, string(script))
			pass(t, Declaring(string(script)))
		})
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
			pass(t, Mixed(Random(seed), seed))
			pass(t, Declaring(Crowded(seed)))
		})
	}
}

// diamond has its viewer two hops and an 80 ms round trip from each source.
func diamond(mainSkew, spareSkew time.Duration) string {
	return fmt.Sprintf(`links delay 20ms edge-left-a edge-right-b left-right a-b:5
		groups 2s 60
		source main a skew %v
		source spare b cost 1 skew %v
		1s watch edge
	`, mainSkew, spareSkew)
}

func TestHitsAtEveryPositionInTheGroup(t *testing.T) {
	const ms = time.Millisecond
	const planned, crash, silent, gray = 250 * ms, 400 * ms, 600 * ms, 900 * ms
	// Hits are greatest around a group's last frame.
	positions := []time.Duration{0, 700 * ms, 1400 * ms, 1700 * ms, 1850 * ms, 1930 * ms, 1960 * ms, 1980 * ms}
	if testing.Short() {
		positions = positions[6:7]
	}
	for fault, target := range map[string]time.Duration{
		"drain left": planned, "drain a": planned, "kill spare": planned, "cost edge left 9": planned,
		"exit main": planned, "kill main": crash, "crash a": crash, "crash left": crash, "reset left a": crash,
		"stall main": silent, "poweroff a": silent, "pause left": silent, "oneway a left": silent, "partition a,left": silent,
		"halve main": gray, "lag main 10s": gray, "slow left a 80": gray, "starve left": gray,
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			var worst time.Duration
			for _, skew := range [][2]time.Duration{{0, 0}, {0, 500 * ms}, {500 * ms, 0}} {
				const usual = 40 * ms
				for _, at := range positions {
					script := fmt.Sprint(diamond(skew[0], skew[1]), 12*time.Second+skew[0]+at, " ", fault, " for 8s")
					r := pass(t, script)
					if worst = max(worst, r.Lateness-usual); worst > target {
						t.Fatalf("a hit of %v against %v:\n%s", worst, target, script)
					}
				}
			}
			t.Logf("worst hit %v", worst.Round(ms))
		})
	}
}

// The second fault of each pair strikes at every position, while the first spoils the standby or its path.
func TestHitsWhileTheStandbyIsInTrouble(t *testing.T) {
	const ms, usual = time.Millisecond, 40 * time.Millisecond
	for pair, target := range map[[2]string]time.Duration{
		{"9s delay right b 700ms for 9s", "stall main"}:                             250 * ms,
		{"9s delay edge right 700ms for 9s", "poweroff a"}:                          250 * ms,
		{"9s slow right b 50 for 9s", "stall main"}:                                 600 * ms,
		{"11s kill spare for 2.5s", "reset left a"}:                                 150 * ms,
		{"source third right cost 9\n12.1s truncate spare", "stall main"}:           250 * ms,
		{"9s delay right a 400ms for 9s\n12.1s truncate spare", "oneway left edge"}: 400 * ms,
		{"13.6s stall spare for 2s", "reset left a"}:                                250 * ms,
	} {
		t.Run(pair[0]+", "+pair[1], func(t *testing.T) {
			t.Parallel()
			var worst time.Duration
			for _, at := range []time.Duration{0, 1000 * ms, 1700 * ms, 1900 * ms, 1960 * ms} {
				script := fmt.Sprint(diamond(0, 0), "links delay 20ms left-b:3 right-a:3\n", pair[0], "\n", 12*time.Second+at, " ", pair[1], " for 4s")
				r := pass(t, script)
				if worst = max(worst, r.Lateness-usual); worst > target {
					t.Fatalf("a hit of %v against %v:\n%s", worst, target, script)
				}
			}
			t.Logf("worst hit %v", worst.Round(ms))
		})
	}
}

func TestAGroupThatBothSourcesCutShortWaitsForNoOtherPath(t *testing.T) {
	// A stall of both has sent the edge looking for other paths, which it still watches.
	script := diamond(0, 0) + "10.2s stall main for 1.5s\n10.2s stall spare for 1.5s\n13.5s truncate main finish\n13.5s truncate spare finish"
	var trace strings.Builder
	if r, err := Run(script, &trace); err != nil || r.Breach != nil {
		t.Fatal(err, r.Breach)
	}
	if line := regexp.MustCompile(`\S+ edge video: group 100006`).FindString(trace.String()); !strings.HasPrefix(line, "13.") {
		t.Errorf("the group ended at 13.5 s: %q", line)
	}
}

func TestAnEdgeThatIsCutOffSoonSaysSo(t *testing.T) {
	r := pass(t, diamond(0, 0)+"12.5s partition edge for 3s")
	if after := r.CutOff - 12500*time.Millisecond; after <= 0 || after > 500*time.Millisecond {
		t.Errorf("after %v", after)
	}
	if r := pass(t, diamond(0, 0)+"12.5s partition a,left for 3s"); r.CutOff != 0 {
		t.Errorf("at %v, with a standby in reach", r.CutOff)
	}
}

func TestAStarvedEdgeThatGetsNothingSaysSo(t *testing.T) {
	const mesh = "links edge-a\nsource main a\n1s watch edge\n12.5s slow edge a 5 for 5s\n"
	if r := pass(t, mesh+"12.5s starve edge for 5s"); r.CutOff == 0 || r.CutOff > 15500*time.Millisecond {
		t.Errorf("at %v", r.CutOff)
	}
	if r := pass(t, mesh); r.CutOff != 0 {
		t.Errorf("at %v, though only the link is slow", r.CutOff)
	}
}

func TestASlowAnswerIsNoCutOff(t *testing.T) {
	r := pass(t, `links edge-left-a edge-mid:2 mid-right-a edge-far:5 far-a:5
		source main a
		1s watch edge
		12s delay edge far 200ms for 5s
		12.5s crash left
		12.5s crash right`)
	if r.CutOff != 0 {
		t.Errorf("at %v, with a path whose links are all heard", r.CutOff)
	}
}

func TestASeedRepeatsExactly(t *testing.T) {
	for seed := range uint64(5) {
		var traces [2]strings.Builder
		for i := range traces {
			if _, err := Run(Random(seed), &traces[i]); err != nil {
				t.Fatal(err)
			}
		}
		if traces[0].String() != traces[1].String() {
			t.Errorf("seed %d: two runs differ", seed)
		}
	}
}

func TestAWrongScriptNamesItsLine(t *testing.T) {
	for _, line := range []string{"5s explode a", "5s kill nobody", "5s cut a edge", "5s crash a soon", "5s lag main"} {
		if _, err := Run(diamond(0, 0)+line, nil); err == nil || !strings.HasPrefix(err.Error(), "line 6:") {
			t.Errorf("%q: %v", line, err)
		}
	}
}

func TestASiteThatWasCutOffSaysSoWhenItsOwnSourceFails(t *testing.T) {
	for _, fault := range []string{"kill main", "exit main", "stall main"} {
		for _, watch := range []string{"", "19s watch left\n"} { // a relay that never had a route to the standby
			script := diamond(0, 0) + "10s partition edge,left,a\n25.9s " + fault
			if watch != "" {
				script = strings.Replace(script, "1s watch edge", watch, 1)
			}
			if after := pass(t, script).CutOff - 25900*time.Millisecond; after <= 0 || after > 500*time.Millisecond {
				t.Errorf("after %v:\n%s", after, script)
			}
		}
	}
	if r := pass(t, diamond(0, 0)+"10s kill spare\n25.9s kill main"); r.CutOff != 0 {
		t.Errorf("at %v, though no relay has a source", r.CutOff)
	}
}
