package route_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/sim/routing"
	"github.com/hitless/hitless/internal/core/route"
)

// send connects a source, which brings frames until stop is called.
func (s *story) send(source routing.Source) (stop func()) {
	stopped := false
	var frame func()
	frame = func() {
		if !stopped {
			source.Host.Do(func() { routing.Table(source.Host).Heard(s.Now(), source.Channel, source.Name) })
			s.After(route.HeardEvery, frame)
		}
	}
	s.step(func() { s.Publish(source); frame() }, "publish", source.Name, "of process", source.Process, "at", source.Host.Name)
	return func() { stopped = true }
}

// playNamesakes connects one name at two relays, while one of them is cut off or another fails. One
// connection finishes. The other, which may have flapped, is lost. It reports whether that had stopped before the finish.
func (s *story) playNamesakes(processes [2]uint64) (finished bool) {
	var both [2]routing.Source
	for i, at := range s.rng.Perm(len(s.Hosts))[:2] {
		both[i] = routing.Source{Host: s.Hosts[at], Channel: "c", Name: "main", Process: processes[i]}
	}
	finisher, other := both[0], both[1]
	var stopFinisher, stopOther func()
	acts := []func(){
		func() { stopFinisher = s.send(finisher) },
		func() {
			for range s.rng.IntN(5) {
				s.send(other)()
				s.step(func() { s.Withdraw(other) }, "flap")
			}
			stopOther = s.send(other)
		},
		func() {
			s.step(stopOther, "fall silent at", other.Host.Name)
			s.After(time.Duration(s.rng.IntN(2))*s.Between(0, 30*time.Second), func() { s.Withdraw(other) })
		},
		func() {
			stopFinisher()
			routing.Table(finisher.Host).Finish(s.Now(), "c", "main")
			s.step(func() { s.Withdraw(finisher) }, "finish at", finisher.Host.Name)
		},
	}
	if s.rng.IntN(2) == 0 {
		acts[0], acts[1] = acts[1], acts[0]
	}
	if finished = s.rng.IntN(2) == 0; !finished {
		acts[2], acts[3] = acts[3], acts[2]
	}
	victim, kinds := s.anyHost(), []int{pause, cutOff, crash, powerOff}
	if victim == finisher.Host || victim == other.Host {
		kinds = []int{cutOff}
	}
	from, undo := s.rng.IntN(6), func() {}
	until := from + s.rng.IntN(5)
	for i, act := range append(acts, func() { s.Run(s.Between(0, 50*time.Second)) }) {
		if i == from {
			undo = s.fail(victim, kinds...)
		}
		act()
		if s.Run(s.Between(2*time.Second, 8*time.Second)); i == min(until, len(acts)) {
			undo()
		}
	}
	s.Run(50 * time.Second)
	return finished
}

func TestAFinishStandsForANamesakeOnlyIfThatHadStopped(t *testing.T) {
	play := func(s *story) bool { return s.playNamesakes([2]uint64{7, 8}) }
	playStories(t, play, 612, 21656, 40382, 61846, 61950) // a word waits at a paused relay, or a loss for damping
}

func TestAFinishStandsForEveryConnectionOfItsProcess(t *testing.T) {
	playStories(t, func(s *story) bool {
		s.playNamesakes([2]uint64{7, 7})
		return true
	})
}
