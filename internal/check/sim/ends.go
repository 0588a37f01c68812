package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/sim/simnet"
	"github.com/hitless/hitless/internal/core/contract"
)

// endsWithin is P4's limit.
const endsWithin = 10 * time.Second

// checkEnds has every source finish, some after further runs, and some while a relay is away. No
// viewer may be told that a channel has ended before its last source has, and then all must be.
func (w *world) checkEnds() {
	if w.result.Breach != nil || w.lasting != 0 || slices.ContainsFunc(w.sources, func(s *source) bool { return s.conn == nil }) {
		return
	}
	if slices.ContainsFunc(w.Shortest(w.Hosts[0], (*simnet.Link).Working)[:len(w.plan.Relays)], func(d simnet.Distance) bool { return d.Hops < 0 }) {
		return // the mesh is in pieces
	}
	defer w.offTheRecord()()
	for _, s := range w.sources {
		if s.channel != w.channels[0] {
			s.exit()
			w.Run(20 * time.Millisecond) // a finish that a crash catches at its ingress is rightly no end
			continue
		}
		s.eachViewer(func(v *viewer) {
			if v.condition == contract.Ended {
				w.breach("false end", "%v has been told so, and %s is live", v, s.Name)
			}
		})
		w.logf("> %s finishes", s.Name)
		s.finishEventfully()
	}
	for waited := time.Duration(0); ; waited += time.Second {
		var waiting *viewer
		for _, c := range w.channels {
			c.eachViewer(func(v *viewer) {
				if v.condition != contract.Ended && (!v.over || v.last != nil) {
					waiting = v
				}
			})
		}
		if waiting == nil {
			return
		}
		if waited >= endsWithin {
			w.breach("no end", "%v has condition %d, and every source has finished", waiting, waiting.condition)
			return
		}
		w.Run(time.Second)
	}
}

// offTheRecord keeps what follows out of the scenario's result, and out of its trace unless there is a breach.
func (w *world) offTheRecord() (done func()) {
	for _, c := range w.channels {
		c.eachViewer(func(v *viewer) { v.seen = &record.Subscription{Notes: map[int]record.Note{}} })
	}
	cutOff, trace, held := w.result.CutOff, w.trace, new(strings.Builder)
	if trace != nil {
		w.trace = held
	}
	return func() {
		if w.result.CutOff, w.trace = cutOff, trace; w.result.Breach != nil {
			w.logf("> the sources finished as follows\n%s", held)
		}
	}
}

func (c *channel) eachViewer(do func(*viewer)) {
	for _, r := range c.working() {
		for _, v := range r.seats[c.spec.Index].viewers {
			do(v)
		}
	}
}

func (s *source) finishEventfully() {
	if s.Rand.IntN(4) == 0 {
		for range 2 {
			s.exit()
			s.Run(200 * time.Millisecond)
			s.revive()
			s.Run(s.frameTime(1) + time.Second)
		}
	}
	r := s.relays[s.Rand.IntN(len(s.plan.Relays))]
	away := []effect{{nothing, nothing}, {r.pause, r.wake}, {func() { r.down++; r.stop((*simnet.Host).Crash) }, r.restart}}[s.Rand.IntN(3)]
	if r == s.host {
		away = effect{nothing, nothing}
	}
	away.do()
	s.Run(s.Between(0, 2*time.Second))
	s.exit()
	s.Run(s.Between(0, 4*time.Second))
	away.undo()
	s.Run(s.frameTime(1) + 2*time.Second)
}

func (s *source) exit() {
	s.cutShort(true)
	s.leave(true)
	s.kill()
}
