package ingress_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// wholeGroups is a source without timestamps that sends 50 frames at once, and is 5 s late from its sixth group on.
type wholeGroups struct {
	every, perFrame time.Duration
	hiccups         []int           // how often the line stops for 4 ms within each group, in turn
	delays          []time.Duration // of the first groups
}

func (w wholeGroups) wantTrueAges(t *testing.T) {
	t.Helper()
	const lag, hiccup = 5 * time.Second, 4 * time.Millisecond
	var groups [][]sample
	l := line{perFrame: w.perFrame, pick: oldestFirst}
	for n := range 5 + int(15*time.Second/w.every) { // until it would be late for good
		made := time.Duration(n) * w.every
		ready := made
		if n >= 5 {
			ready += lag
		}
		if n < len(w.delays) {
			ready += w.delays[n]
		}
		for i := range w.hiccups[n%len(w.hiccups)] {
			at := ready + 5*w.perFrame + time.Duration(i)*(5*w.perFrame+hiccup)
			l.outages = append(l.outages, outage{at, at + hiccup})
		}
		groups = append(groups, slices.Repeat([]sample{{made: made, ready: ready}}, 50))
	}
	done := playUnstamped(t, dice{rand.New(rand.NewPCG(1, 2))}, "video", groups, l, 0)
	if len(done) < len(groups)-2 {
		t.Errorf("%d of %d groups came", len(done), len(groups))
	}
	for _, g := range done {
		if -g.older > time.Second {
			t.Errorf("group %d is dated %v too young", g.seq, -g.older)
		}
	}
}

func TestALateSourceOfWholeGroupsKeepsItsAgeHoweverTheirFramesCome(t *testing.T) {
	const us, ms = time.Microsecond, time.Millisecond
	for _, every := range []time.Duration{2 * time.Second, 3 * time.Second, 4 * time.Second} {
		for _, perFrame := range []time.Duration{20 * us, 200 * us, ms, 4 * ms} {
			for _, hiccups := range [][]int{{0}, {0, 1}, {1, 0}, {0, 0, 2}} {
				w := wholeGroups{every: every, perFrame: perFrame, hiccups: hiccups}
				t.Run(fmt.Sprint(every, " ", perFrame, " ", hiccups), w.wantTrueAges)
			}
		}
	}
}

// A busy relay reads some groups in one go and others in two or three. This tries every order of those for six groups.
func TestALateSourceOfWholeGroupsKeepsItsAgeAtABusyRelay(t *testing.T) {
	for pattern := range int(runs(3 * 3 * 3 * 3 * 3 * 3)) {
		w := wholeGroups{every: 2 * time.Second, perFrame: 200 * time.Microsecond}
		for rest := pattern; len(w.hiccups) < 6; rest /= 3 {
			w.hiccups = append(w.hiccups, rest%3)
		}
		t.Run(fmt.Sprint(w.hiccups), w.wantTrueAges)
	}
}

// Its first groups come a sixth of a period early or late, so they show no pace before it falls behind.
func TestALateSourceOfWholeGroupsKeepsItsAgeAfterAnUnevenStart(t *testing.T) {
	if !hasPeriod(t) {
		knownbug.Always(t, `too young`)
	}
	const late = 350 * time.Millisecond
	wholeGroups{every: 2 * time.Second, perFrame: 20 * time.Microsecond, hiccups: []int{0}, delays: []time.Duration{0, 0, late, 0, late}}.wantTrueAges(t)
}
