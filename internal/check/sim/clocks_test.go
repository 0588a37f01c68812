package sim

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/check/knownbug"
)

// A clock must do all that the guess has learnt to.
func TestSavedScenariosPassWhenTheirGuessedSourcesHaveAClock(t *testing.T) {
	files, _ := filepath.Glob("testdata/*.yaml")
	if testing.Short() {
		files = files[:10]
	}
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		if !strings.Contains(string(text), "guessed: true") {
			continue
		}
		t.Run(filepath.Base(file), func(t *testing.T) {
			t.Parallel()
			draft, err := scenario.Draft(string(text))
			if err != nil {
				t.Fatal(err)
			}
			expectNothing(draft)
			pass(t, Listed(draft, 0).String())
			draft, _ = scenario.Draft(string(text))
			pass(t, eachSource(draft, func(s *scenario.Source) { s.Stamped, s.Unstamped = s.Guessed, s.Unstamped && !s.Guessed }).String())
		})
	}
}

func TestSeedsWithMediaTime(t *testing.T) {
	seeds := uint64(100)
	if testing.Short() {
		seeds = 5
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			pass(t, Stamped(Crowded(seed)).String())
		})
	}
}

// With no clock, this arrives just as a still picture with a mute does.
func TestSoundWithAClockThatIsCutAndFallsBehindWithItsVideoIsOld(t *testing.T) {
	for stamps, listed := range map[string]bool{"stamped": false, "unstamped": true} {
		t.Run(stamps, func(t *testing.T) {
			pass(t, fmt.Sprintf(`
mesh:
  links:
    - {between: [r4, r0], rtt: 6ms}
channels:
  - path: news/one
    listed: %v
    tracks: [video, audio]
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r4], guessed: true, %s: true}
viewers:
  - {at: [r4], join: 2.21s}
faults:
  - {do: lag, sources: {name: main}, at: 13.662s, by: 11.734s}
  - {do: truncate, sources: {name: main}, at: 13.662s, finish: true}
`, listed, stamps))
		})
	}
}

// Its ingress was first asked for it while it was late, so the jump is further than it was known to be behind.
func TestASourceWithMediaTimeThatSkipsAheadIsOnTimeAgain(t *testing.T) {
	pass(t, `
mesh:
  links:
    - {between: [r1, r0], rtt: 26ms}
    - {between: [r2, r0], rtt: 40ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r1], guessed: true, stamped: true}
viewers:
  - {at: [r2], join: 1.993s}
faults:
  - {do: isolate, relays: [r2], at: 11.357s, for: 8.063s}
  - {do: slow, sources: {name: main}, at: 11.357s, for: 12.765s, then: jump}
`)
}

func TestTheFirstViewerOfASourceWithNoPeriodStartsWell(t *testing.T) {
	for name, c := range map[string]struct {
		draft  *scenario.Scenario
		breach string
	}{
		"of two frames a group":    {Crowded(83005679), `P3 at .*at the age of 4\.\d+s`},
		"behind a slow link":       {Near(saved(t, "first-viewer-while-a-slow-link-returns"), 0), `P2 at .*was skipped`},
		"as a slow route comes up": {Near(saved(t, "slow-route-opens-at-the-last-chance"), 0), ""},
	} {
		t.Run(name, func(t *testing.T) {
			if c.breach != "" {
				knownbug.Always(t, c.breach)
			}
			if r, err := Run("scenario", Stamped(c.draft).String(), nil); err != nil || r.Breach != nil {
				t.Error(err, r.Breach)
			}
		})
	}
}

func saved(t *testing.T, name string) *scenario.Scenario {
	text, err := os.ReadFile("testdata/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	draft, err := scenario.Draft(string(text))
	if err != nil {
		t.Fatal(err)
	}
	return draft
}
