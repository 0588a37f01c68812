package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/knownbug"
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
			knownbug.Always(t, `P2 at .*(came within 3s|second skipped)`)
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
