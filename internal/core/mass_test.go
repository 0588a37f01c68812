package core_test

import (
	"flag"
	"slices"
	"testing"
	"time"
)

var (
	fullSize = flag.Bool("full", false, "run the mass failovers with 60 relays and 800 channels")
	watched  = flag.Float64("watched", 0.15, "with -full, the share of the channels that each relay has viewers of")
	massSeed = flag.Uint64("seed", 1, "seed of the mass failovers")
)

// A massFault strikes, and returns what undoes it.
type massFault struct {
	name   string
	hit    time.Duration // the target for p99
	lasts  time.Duration
	onPath bool // it may touch any channel, not only the packed ones
	strike func(w *world) (undo func())
}

func crash(relay int) func(*world) func() {
	return func(w *world) func() {
		w.viewers = slices.DeleteFunc(w.viewers, func(v *viewer) bool { return v.host.Index == relay })
		w.Hosts[relay].Crash()
		return w.Hosts[relay].Start
	}
}

func pace(speed func(due, made int) int) func(*world) func() {
	set := func(w *world, speed func(due, made int) int) {
		for _, s := range w.packed {
			s.speed = speed
		}
	}
	return func(w *world) func() {
		set(w, speed)
		return func() { set(w, nil) }
	}
}

var massFaults = []massFault{
	{"sources die", 150 * time.Millisecond, 7 * time.Second, false, func(w *world) func() {
		for _, s := range w.packed {
			s.kill()
		}
		return func() {
			for _, s := range w.packed {
				s.dead = false
			}
		}
	}},
	{"ingress dies", 150 * time.Millisecond, 7 * time.Second, false, crash(packedAt)},
	{"gateway dies", 150 * time.Millisecond, 7 * time.Second, true, crash(0)},
	{"sources stall", 250 * time.Millisecond, 15 * time.Second, false, pace(func(_, made int) int { return made })},
	{"sources slow down", 600 * time.Millisecond, 15 * time.Second, false, pace(func(due, made int) int { return made + due%2 })},
	{"sources lag", 600 * time.Millisecond, 15 * time.Second, false, pace(func(due, made int) int { return max(made, due-5*frames) })},
}

// Hundreds of channels fail at once. No relay is short of CPU and no link of bandwidth, so
// the hits are those of the protocol alone.
func TestMassFailover(t *testing.T) {
	size, failback := shape{regions: 3, relays: 4, channels: 24, watched: 0.5}, 24*time.Second
	if *fullSize {
		size, failback = shape{regions: 5, relays: 12, channels: 800, watched: *watched}, 60*time.Second
	}
	for _, fault := range massFaults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, size, *massSeed)
			w.Run(10 * period)
			for _, v := range w.viewers {
				v.calibrate()
			}
			w.crossing.frames = 0
			undo := fault.strike(w)
			w.Run(fault.lasts)
			w.judge(t, "struck", fault, fault.hit)
			undo()
			w.Run(failback)
			w.judge(t, "undone", fault, 100*time.Millisecond)
			for _, v := range w.viewers {
				if v.source != v.main.name {
					t.Fatalf("%s has not gone back to the main source of %s", v.host.Name, v.main.channel)
				}
			}
		})
	}
}

// judge checks the time since it was last called, or since the viewers were calibrated.
func (w *world) judge(t *testing.T, phase string, fault massFault, target time.Duration) {
	var hits []time.Duration
	changes := 0
	for _, v := range w.viewers {
		allowed := 0
		if fault.onPath || v.main.host.Index == packedAt {
			hits, allowed = append(hits, v.hit()), 1
		}
		if fault.onPath {
			allowed = 2 // near the end of a group the standby is asked first, and is soon left again
		}
		if changes += v.changes; v.last == 0 || v.skipped+v.stale+v.refused > 0 || v.changes > allowed {
			t.Fatalf("%s: %s at %s is at group %d, after %d skipped, %d stale, %d refusals and %d changes of source",
				phase, v.main.channel, v.host.Name, v.last, v.skipped, v.stale, v.refused, v.changes)
		}
		v.worst, v.changes = 0, 0
	}
	slices.Sort(hits)
	p99, c := hits[len(hits)*99/100], w.crossing
	t.Logf("%s: %d tracks, %d changes of source, hit p99 %v and max %v; %d of %d frames crossed a link again",
		phase, len(hits), changes, p99.Round(time.Millisecond), hits[len(hits)-1].Round(time.Millisecond), c.repeated, c.frames)
	if p99 > target {
		t.Errorf("%s: the hit's p99 is %v, over %v", phase, p99, target)
	}
	// A request that follows a withdrawal within a round trip can't know of the frames on their way.
	if c.repeated > c.frames/10_000 {
		t.Errorf("%s: %d frames crossed a link again for the same source and hop list", phase, c.repeated)
	}
	c.frames, c.repeated = 0, 0
	for _, s := range w.sources {
		if s.cost > 0 && s.pulls > 1 {
			t.Fatalf("%s: the standby of %s has had %d subscriptions", phase, s.channel, s.pulls)
		}
	}
}
