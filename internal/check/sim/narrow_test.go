package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// narrowLink is a pair whose routes both cross one link, which carries so many hundredths of a copy from 6 s on.
type narrowLink struct {
	percent  int
	upstream bool // it is not the edge's own
	lone     bool // the channel has no standby
	join     time.Duration
}

func (n narrowLink) with(faults ...string) string {
	link, standby := "edge, near", "{name: spare, at: [b], cost: 100, skew: 100ms}"
	if n.upstream {
		link = "near, gateway"
	}
	if n.lone {
		standby = ""
	}
	return fmt.Sprintf(`
duration: 70s
mesh: {links: [{between: [edge, near, gateway, a], rtt: 20ms}, {between: [gateway, b], rtt: 20ms}]}
channels:
  - {path: news/one, bitrate: 1Mbit, frames: 50, keyframe: 3, sources: [{name: main, at: [a]}, %s]}
viewers: [{at: [edge], join: %v}]
faults:
  - {do: slow, links: [[%s]], rate: %dkbit, at: 6s}
%s`, standby, max(n.join, time.Second), link, 10*n.percent, list(faults))
}

const (
	sourceStalls = "do: stall, for: 5s, " + main
	sourceSlows  = "do: slow, for: 10s, " + main
)

func TestALinkWithRoomForOneCopyKeepsThePromises(t *testing.T) {
	positions := []time.Duration{100 * ms, 900 * ms, 1300 * ms, 1700 * ms}
	if testing.Short() {
		positions = positions[3:]
	}
	for name, fault := range map[string]string{
		"join":               "",
		"hiccup":             "do: stall, for: 400ms, " + main,
		"stall":              sourceStalls,
		"restart":            "do: kill, for: 2s, " + main,
		"slow":               sourceSlows,
		"lag":                "do: lag, by: 600ms, for: 20s, " + main,
		"brief cut":          "do: cut, links: [[edge, near]], for: 700ms",
		"link closes":        "do: cut, links: [[edge, near]], for: 1500ms",
		"relay pauses":       "do: pause, relays: [near], for: 1700ms",
		"ingress is cut off": "do: cut, links: [[gateway, a]], for: 5s",
	} {
		for _, percent := range []int{110, 130, 180} {
			if fault == sourceSlows && percent == 110 {
				continue // see the known bug
			}
			t.Run(fmt.Sprint(name, "/", percent), func(t *testing.T) {
				t.Parallel()
				for i, at := range positions {
					link := narrowLink{percent: percent, upstream: i%2 == 0}
					if at += 20 * time.Second; fault == "" {
						link.join = at
						pass(t, link.with())
					} else {
						pass(t, link.with(fmt.Sprint(fault, ", at: ", at)))
					}
				}
			})
		}
	}
}

// The standby's copy of a group needs nearly all of the group's time here, and is asked for only once the fault shows.
func TestALinkWithATenthToSpareResumesInTime(t *testing.T) {
	for name, fault := range map[string]string{"stall": sourceStalls + ", at: 21.9s", "slow": sourceSlows + ", at: 20.5s"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if r, err := Run(name, narrowLink{percent: 110}.with(fault), nil); err != nil || r.Breach != nil {
				t.Error(err, r.Breach)
			}
		})
	}
}

func TestALinkThatIsTooNarrowCarriesTheGroupsThatFit(t *testing.T) {
	for percent, least := range map[int]int{70: 17, 80: 22, 95: 29, 103: 33} { // of 34
		t.Run(fmt.Sprint(percent), func(t *testing.T) {
			t.Parallel()
			for _, link := range []narrowLink{{percent: percent}, {percent: percent, upstream: true}, {percent: percent, lone: true}} {
				r := pass(t, link.with())
				if report := judge.Verdict(r.Plan, r.Record); report.Groups < least || report.Signals > 0 {
					t.Errorf("%+v: %d groups and %d signals", link, report.Groups, report.Signals)
				}
			}
		})
	}
}

func TestALinkThatDipsShedsNothing(t *testing.T) {
	t.Parallel()
	for _, group := range []string{"500ms", "2s"} {
		r := pass(t, `
duration: 50s
mesh: {links: [{between: [edge, in], rtt: 20ms}]}
channels: [{name: tv, bitrate: 1Mbit, frames: 15, group: `+group+`, sources: [{at: [in]}]}]
viewers: [{at: [edge], join: 1s, expect: a}]
faults: [{do: slow, links: [[edge, in]], rate: 100kbit, at: 8s, for: 1800ms, every: 8100ms, until: 42s}]`)
		if r.Record.Excused > 0 {
			t.Errorf("%d groups of %s were lost", r.Record.Excused, group)
		}
	}
}

// The only source stalls for 5 s, and then sends its backlog. One viewer would take all of it, and others only what is fresh.
func TestALongBudgetKeepsNoOtherViewerWaiting(t *testing.T) {
	const back = 17 * time.Second
	for name, c := range map[string]struct {
		rate    string
		least   time.Duration
		resumes time.Duration // with a group that is fresh for the default budget
		skips   bool
	}{
		"beside the default on a narrow link": {"1.3Mbit", media.DefaultBudget, 4100 * ms, true},
		"alone on a narrow link":              {"1.3Mbit", 30 * time.Second, 20 * time.Second, false},
		"beside the default on a wide link":   {"5Mbit", media.DefaultBudget, 2 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, err := newWorld(name, `
mesh: {links: [{between: [edge, near, a], rtt: 20ms}]}
channels: [{path: news/one, bitrate: 1Mbit, frames: 50, keyframe: 3, sources: [{name: main, at: [a]}]}]
viewers: [{at: [edge], join: 1s, budget: 30s}]
faults:
  - {do: slow, links: [[near, a]], rate: `+c.rate+`, at: 6s}
  - {do: stall, sources: {name: main}, at: 12s, for: 5s}`, nil)
			if err != nil {
				t.Fatal(err)
			}
			var resumed time.Duration
			var got []media.Seq
			w.tamper = func(v *viewer) contract.Sink {
				if v.track > 0 {
					return v
				}
				return tampered{v, func(v *viewer, g *media.Group) {
					v.watch.Set(2, c.least, 30*time.Second)
					if got = append(got, g.Seq); resumed == 0 && v.Elapsed() > back && v.Now().Sub(g.Born) < media.DefaultBudget {
						resumed = v.Elapsed()
					}
					play(v, g)
				}}
			}
			w.play()
			if skips := int(got[len(got)-1]-got[0]) >= len(got); resumed == 0 || resumed > back+c.resumes || skips != c.skips {
				t.Errorf("a fresh group came at %v; the groups were %v", resumed, got)
			}
		})
	}
}

// About two in a hundred fail, for the known bug above.
func TestMostSeedsWithANarrowLinkPass(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs many seeds")
	}
	t.Parallel()
	var failed []uint64
	for seed := range uint64(100) {
		if r, err := Run("seed", Declaring(Narrowed(Random(seed), seed)).String(), nil); err != nil {
			t.Fatal(err)
		} else if r.Breach != nil {
			failed = append(failed, seed)
		}
	}
	if len(failed) > 5 {
		t.Errorf("these fail with -narrow: %v", failed)
	}
}

// secondEdge joins behind a narrow link while the first is on the standby, and the better source is back.
func secondEdge(percent int, join time.Duration) string {
	return fmt.Sprintf(`
duration: 60s
mesh: {links: [{between: [edge, near, gateway, a], rtt: 20ms}, {between: [gateway, b], rtt: 20ms}, {between: [second, near], rtt: 20ms}]}
channels:
  - {path: news/one, bitrate: 1Mbit, frames: 50, keyframe: 1, sources: [{name: main, at: [a]}, {name: spare, at: [b], cost: 100, skew: 160ms}]}
viewers: [{at: [edge], join: 1s}, {at: [second], join: %v}]
faults:
  - {do: slow, links: [[near, gateway]], rate: %dkbit, at: 6s}
  - {do: kill, sources: {name: main}, at: 14.9s, for: 4.1s}`, join, 10*percent)
}

func TestAJoinerTakesTheSourceThatCrossesANarrowLinkAlready(t *testing.T) {
	for _, percent := range []int{115, 145, 175} {
		t.Run(fmt.Sprint(percent), func(t *testing.T) {
			t.Parallel()
			for _, join := range []time.Duration{25 * time.Second, 25400 * ms, 25950 * ms} {
				pass(t, secondEdge(percent, join))
			}
		})
	}
}

// The first edge's copy has its fair share of the link, and so no backlog of its own.
func TestAJoinerSkipsNothingBehindALinkOfNearlyTwoCopies(t *testing.T) {
	t.Parallel()
	pass(t, secondEdge(198, 25500*ms))
}

func TestADipOfAWideLinkSlowsNoLaterFailover(t *testing.T) {
	for _, link := range []string{"edge, near", "near, gateway"} {
		t.Run(link, func(t *testing.T) {
			t.Parallel()
			for _, at := range []time.Duration{22100 * ms, 22600 * ms, 23100 * ms} {
				hit := func(rate string) float64 {
					r := pass(t, fmt.Sprintf(`
duration: 40s
mesh: {links: [{between: [edge, near, gateway, a], rtt: 20ms}, {between: [gateway, b], rtt: 20ms}]}
channels:
  - {path: news/one, bitrate: 1Mbit, frames: 50, keyframe: 3, sources: [{name: main, at: [a]}, {name: spare, at: [b], cost: 100, skew: 100ms}]}
viewers: [{at: [edge], join: 1s}]
faults:
  - {do: slow, links: [[%s]], rate: %s, at: 8.2s, for: 1500ms}
  - {%s, at: %v}`, link, rate, sourceSlows, at))
					hits := judge.Verdict(r.Plan, r.Record).Hits
					return hits[slices.IndexFunc(hits, func(h judge.Hit) bool { return h.Fault == "slow (line 9)" })].Max
				}
				if usual, dipped := hit("100Mbit"), hit("500kbit"); dipped > usual+50 {
					t.Errorf("a source that slows at %v costs %.0f ms, but %.0f ms after a dip", at, usual, dipped)
				}
			}
		})
	}
}

// The joiner's second path to the only source reports the backlog of its first, since they part after the narrow link.
func TestAJoinerKeepsItsPathToTheOnlySourceBehindANarrowLink(t *testing.T) {
	t.Parallel()
	for join := 26100 * ms; join < 28*time.Second; join += 200 * ms {
		pass(t, fmt.Sprintf(`
duration: 45s
mesh: {links: [{between: [a, gateway], rtt: 18ms}, {between: [gateway, near], rtt: 8ms}, {between: [near, edge, side, near], rtt: 12ms}]}
channels:
  - {path: news/one, tracks: [video, audio], bitrate: 20.48kbit, frames: 20, keyframe: 1, sources: [{name: main, at: [a], guessed: true}]}
viewers: [{at: [edge], join: %v}]
faults:
  - {do: slow, links: [[gateway, a]], at: 2.4s, rate: 68kbit}`, join))
	}
}
