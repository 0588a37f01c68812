package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/format/wire"
)

func TestSeedsWithTakes(t *testing.T) {
	seeds := uint64(100)
	if testing.Short() {
		seeds = 5
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			pass(t, Declaring(WithTakes(Random(seed), seed)).String())
		})
	}
}

func TestSeedsWithTakesAndEmptyDisks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		w, err := newWorld("", Declaring(WithTakes(Random(seed), seed)).String(), nil)
		if err != nil {
			t.Fatal(err)
		}
		w.emptyDisks = true
		if w.play(); w.result.Breach != nil {
			t.Errorf("seed %d: %v", seed, w.result.Breach)
		}
	}
}

const takeSpare = "do: take, sources: {name: spare}, to: left, at: %dms"

func TestATakeIsObeyedWhereverItFallsInAGroup(t *testing.T) {
	for name, d := range map[string]diamond{
		"an ordinary pair":                {},
		"a standby that trails a group":   {spare: "cost: 1, skew: 480ms", shape: "group: 500ms, frames: 10"},
		"one that sends groups at a time": {spare: "cost: 1, skew: 300ms, batch: 20", shape: "frames: 20"},
		"one whose best path is not held": {links: "{between: [left, b], free: true}", spare: "cost: 5", shape: "group: 500ms, frames: 10, tracks: [video, audio]"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d.declared, d.viewers = true, "{at: [edge], join: 1s, expect: main spare}"
			for at := 12000; at < 14000; at += 230 {
				pass(t, d.with(fmt.Sprintf(takeSpare, at)))
			}
		})
	}
}

func TestTheJudgeSeesATakeThatIsObeyedLate(t *testing.T) {
	wantALateTakeSeen(t, diamond{declared: true}.with(fmt.Sprintf(takeSpare, 16500)))
}

func TestAFaultOffItsPathDoesNotExcuseALateTake(t *testing.T) {
	d := diamond{declared: true, links: "{between: [edge, aside]}"}
	wantALateTakeSeen(t, d.with(fmt.Sprintf(takeSpare, 16500), "do: starve, relays: [aside], at: 8s, speed: 50%"))
	wantALateTakeSeen(t, d.with(fmt.Sprintf(takeSpare, 16500), "do: kill, relays: [aside], at: 12s"))
}

func wantALateTakeSeen(t *testing.T, text string) {
	t.Helper()
	w, err := newWorld("", text, nil)
	if err != nil {
		t.Fatal(err)
	}
	take := w.plan.Takes[0]
	take.At, take.Undo = take.At-2*w.plan.Channels[0].Group, plan.Never // it has been scheduled already
	if w.play(); w.result.Breach == nil || !strings.Contains(w.result.Breach.Detail, "was taken") {
		t.Errorf("the breach is %v", w.result.Breach)
	}
}

func TestATakeCrossesLinksOfTheLastVersion(t *testing.T) {
	d := diamond{declared: true, viewers: "{at: [edge], join: 1s, expect: main spare}"}
	w, err := newWorld("", d.with(fmt.Sprintf(takeSpare, 12500)), nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, l := range w.Host("right").Links {
		l.Version = wire.OldestVersion
	}
	if w.play(); w.result.Breach != nil {
		t.Error(w.result.Breach)
	}
	if got := w.relays[w.Host("left").Index].node.Routes.Unconfirmed("news/one"); got != nil {
		t.Errorf("%v have not confirmed it", got)
	}
}

func TestATakeNeedsNoRoomForASecondCopy(t *testing.T) {
	for at := 20100; at < 22000; at += 400 {
		r := pass(t, narrowLink{percent: 130}.with(fmt.Sprintf("do: take, sources: {name: spare}, to: edge, at: %dms", at)))
		if r.Record.Switches != 1 {
			t.Errorf("a take at %d ms changed the source %d times", at, r.Record.Switches)
		}
	}
}

func TestATakeWhileAJoinerCatchesUpOnANarrowLink(t *testing.T) {
	pass(t, `
mesh:
  links:
    - {between: [r4, r0], rtt: 8ms}
    - {between: [r5, r4], rtt: 12ms}
    - {between: [r6, r5], rtt: 2ms}
    - {between: [r7, r3], rtt: 2ms, jitter: 10ms}
    - {between: [r4, r3], rtt: 2ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
      - {name: spare, at: [r5], skew: 265ms}
viewers:
  - {at: [r7], join: 9.594s, leave: 26.068s, budget: 10s}
faults:
  - {do: slow, links: [[r7, r3]], at: 492ms, rate: 67.706kbit}
  - {do: take, sources: {name: main}, at: 12.652s, to: r3}
`)
}

// In the first a joiner further on has an old group sent again, between two of the taken source's batches. In the second the
// take comes while a joiner is given cached groups. In the third it meets a failover to the same source, which trails by a group.
// In the fourth it comes before the skew is known.
func TestSeedsInWhichATakeWasUndone(t *testing.T) {
	pass(t, Declaring(WithTakes(Random(1912), 1912)).String())
	pass(t, Declaring(WithTakes(Random(1299), 1299)).String())
	pass(t, Mixed(WithTakes(Random(204324), 204324), 204324).String())
	pass(t, Mixed(WithTakes(Random(3908944), 3908944), 3908944).String())
}
