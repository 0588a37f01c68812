package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// delivery is a group of the first track, as a viewer got it.
type delivery struct {
	*media.Group
	at time.Duration
}

// deliveries plays a scenario that must keep the promises, and returns what each viewer got, in the order of their first groups.
func deliveries(t *testing.T, text string, socket int) (got [][]delivery) {
	t.Helper()
	w, err := newWorld("scenario", text, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, l := range w.Links {
		l.Socket = socket
	}
	index := map[*viewer]int{}
	w.tamper = func(v *viewer) contract.Sink {
		if v.track > 0 {
			return v
		}
		return tampered{v, func(v *viewer, g *media.Group) {
			if _, ok := index[v]; !ok {
				index[v], got = len(got), append(got, nil)
			}
			got[index[v]] = append(got[index[v]], delivery{g, v.Elapsed()})
			play(v, g)
		}}
	}
	if w.play(); w.result.Breach != nil {
		t.Fatal(w.result.Breach)
	}
	return got
}

// The first edge is on the standby when the second gets a viewer, a minute after the link they share became slow.
func TestALinkCountsAsNarrowOnlyWhileItIs(t *testing.T) {
	for name, c := range map[string]struct{ faults, source string }{
		"recovered":    {"rate: 1400kbit, at: 1s, for: 20s}", "main"},
		"still narrow": {"rate: 1400kbit, at: 1s}", "spare"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got := deliveries(t, fmt.Sprintf(`
duration: 80s
mesh: {links: [{between: [edge, near, gateway, a], rtt: 20ms}, {between: [gateway, b], rtt: 20ms}, {between: [second, near], rtt: 20ms}]}
channels:
  - {path: news/one, bitrate: 1Mbit, frames: 50, keyframe: 1, sources: [{name: main, at: [a]}, {name: spare, at: [b], cost: 100, skew: 184ms}]}
viewers: [{at: [edge], join: 3s}, {at: [second], join: 64.7s}]
faults:
  - {do: slow, links: [[near, gateway]], %s
  - {do: kill, sources: {name: main}, at: 54.1s, for: 4.9s}`, c.faults), 256<<10)
			if source := got[1][0].Source; source != c.source {
				t.Errorf("the joiner started on %s, want %s", source, c.source)
			}
		})
	}
}

// The first of the backlog can't cross in time. The groups after it must not wait for it, also if the viewer whose long budget asked for it has left.
func TestABacklogOnANarrowLinkDelaysNoLiveGroup(t *testing.T) {
	for _, others := range []string{"", ", {at: [edge], join: 1s, budget: 20s}", ", {at: [edge], join: 1s, budget: 20s, leave: HEALS}"} {
		for stall := 11 * time.Second; stall < 13*time.Second; stall += 250 * ms {
			heals := stall + 5*time.Second
			t.Run(fmt.Sprint(stall, others), func(t *testing.T) {
				t.Parallel()
				got := deliveries(t, fmt.Sprintf(`
duration: 32s
mesh: {links: [{between: [edge, near, a], rtt: 20ms}]}
channels:
  - {path: news/one, bitrate: 500kbit, frames: 50, keyframe: 1, sources: [{name: main, at: [a]}]}
viewers: [{at: [edge], join: 1s}%s]
faults:
  - {do: slow, links: [[edge, near]], rate: 665kbit, at: 6s}
  - {do: stall, sources: {name: main}, at: %v, for: 5s}`, strings.ReplaceAll(others, "HEALS", (heals+50*ms).String()), stall), 20<<10)
				for _, d := range got[0] {
					if d.at < heals {
						continue
					}
					if d.at > heals+3*time.Second {
						t.Errorf("playback resumed %v after the stall", d.at-heals)
					}
					break
				}
			})
		}
	}
}

// nineTenths has a link carry 90% of the payloads of a pair with 20 frames a group.
func nineTenths(kbit float64) string {
	return fmt.Sprintf(`
mesh: {links: [{between: [edge, near], rtt: 12ms}, {between: [near, a], rtt: 2ms}]}
channels:
  - {path: news/one, bitrate: %gkbit, frames: 20, keyframe: 1, sources: [{name: main, at: [a], skew: 261ms}, {name: spare, at: [a]}]}
viewers: [{at: [edge], join: 1.748s}]
faults:
  - {do: slow, links: [[edge, near]], at: 10.046s, rate: %.3fkbit}`, kbit, 0.9*kbit)
}

func TestALinkOfNineTenthsCarriesWhatIsOwed(t *testing.T) { pass(t, nineTenths(2048)) }

// Headers leave it 83% of such a track.
func TestALinkOfNineTenthsCarriesWhatIsOwedOfSmallFrames(t *testing.T) {
	pass(t, nineTenths(20.48))
}
