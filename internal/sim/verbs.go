package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/media"
	"github.com/hitless/hitless/internal/sim/simnet"
)

// A verb reads its arguments, and returns what to do and how to undo it. Faults
// are counted rather than set, so that they may overlap.
type verb func(a *args) (do, undo func())

var verbs = map[string]verb{
	"watch": watch,

	"kill":     fault(kill),
	"drop":     fault(drop),
	"exit":     fault(exit),
	"stall":    fault(stall),
	"halve":    fault(halve),
	"lag":      fault(lag),
	"truncate": blip(truncate),
	"flap":     fault(flap),
	"renumber": fault(renumber),
	"mute":     fault(mute),
	"omit":     fault(omit),
	"move":     fault(move),

	"crash":    fault(stop((*simnet.Host).Crash)),
	"poweroff": fault(stop((*simnet.Host).PowerOff)),
	"drain":    fault(drain),
	"pause":    fault(pause),
	"starve":   fault(starve),
	"twin":     fault(twin),

	"cut":       fault(cut),
	"oneway":    fault(oneway),
	"reset":     blip(reset),
	"slow":      fault(slow),
	"delay":     fault(delay),
	"cost":      fault(cost),
	"partition": fault(partition),
}

// fault tells the judge of a verb's doing and undoing.
func fault(v verb) verb {
	return func(a *args) (func(), func()) {
		w := a.world
		do, undo := v(a)
		return func() { w.lasting++; w.strike(); do(); w.survey() },
			func() { w.lasting--; w.undone = append(w.undone, w.Elapsed()); undo(); w.survey() }
	}
}

// blip is a fault that is over at once.
func blip(v verb) verb {
	return func(a *args) (func(), func()) {
		do, undo := fault(v)(a)
		return func() { do(); undo() }, nothing
	}
}

func nothing() {}

func watch(a *args) (do, undo func()) {
	r, budget := a.relay(), media.DefaultBudget
	if a.flag("budget") {
		budget = a.duration()
	}
	return func() { r.budget = budget; r.watch() }, func() { r.budget = 0; r.unwatch() }
}

// kill ends the encoder. Its successor starts at the next group, with new timestamps.
func kill(a *args) (do, undo func()) {
	s := a.source()
	return s.kill, s.revive
}

// drop breaks the connection of an encoder that keeps running.
func drop(a *args) (do, undo func()) {
	s := a.source()
	return func() { s.offline++; s.leave(false) }, func() { s.offline-- }
}

// exit finishes the open group, however short, and says goodbye.
func exit(a *args) (do, undo func()) {
	s := a.source()
	return func() { s.cutShort(true); s.leave(true); s.kill() }, s.revive
}

// resumption reads how a source that has fallen behind gets back: with its
// backlog in a burst, or with a jump.
func resumption(a *args, s *source) func() {
	if a.flag("jump") {
		// A jump abandons the open group, so viewers who have come back leave once more.
		return func() { s.undone = append(s.undone, s.Elapsed()); s.jump() }
	}
	return nothing
}

func stall(a *args) (do, undo func()) {
	s := a.source()
	resume := resumption(a, s)
	return func() { s.stalled++ }, func() { s.stalled--; resume() }
}

func halve(a *args) (do, undo func()) {
	s := a.source()
	resume := resumption(a, s)
	return func() { s.halved++ }, func() { s.halved--; resume() }
}

// lag stalls a source until it is so far behind, and then lets it keep pace.
func lag(a *args) (do, undo func()) {
	s, by := a.source(), a.duration()
	resume := resumption(a, s)
	return func() { s.lag += by }, func() { s.lag -= by; resume() }
}

// truncate drops the rest of the open group, which is reset or else finished.
func truncate(a *args) (do, undo func()) {
	s, finish := a.source(), a.flag("finish")
	return func() { s.cutShort(finish) }, nothing
}

// repeat alternates on and off, for as long as each returns, until it is undone.
func (w *world) repeat(on, off func() time.Duration) (do, undo func()) {
	over := false
	do = func() {
		if !over {
			w.After(on(), func() { w.After(off(), do) })
		}
	}
	return do, func() { over = true }
}

// flap drops a source and lets it connect again, each for 1 to 5 s.
func flap(a *args) (do, undo func()) {
	w, first := a.world, true
	down, up := drop(a)
	return w.repeat(func() time.Duration {
		if !first {
			w.strike()
		}
		first = false
		down()
		return w.Between(time.Second, 5*time.Second)
	}, func() time.Duration {
		w.undone = append(w.undone, w.Elapsed())
		up()
		return w.Between(time.Second, 5*time.Second)
	})
}

// renumber restarts an encoder, whose next group has the given number.
func renumber(a *args) (do, undo func()) {
	s, first := a.source(), a.number()
	restart := func(offset func() int) func() {
		return func() {
			s.noteRestart()
			s.kill()
			s.revive()
			s.offset, s.renumbered = offset(), true
		}
	}
	return restart(func() int { return first - s.next/s.frames }),
		func() { s.strike(); restart(func() int { return 0 })() }
}

// mute stalls one track, which resumes at the next group.
func mute(a *args) (do, undo func()) {
	s, t := a.source(), a.track()
	return func() { s.tracks[t].muted++ }, func() { s.tracks[t].muted--; s.skipGroup(t) }
}

// omit has a source refuse one track.
func omit(a *args) (do, undo func()) {
	s, t := a.source(), a.track()
	return func() { s.tracks[t].omitted++; s.refuse(t) }, func() { s.tracks[t].omitted-- }
}

// move connects a source to another relay, with a moment in between.
func move(a *args) (do, undo func()) {
	s, to := a.source(), a.relay()
	home := s.host
	moveTo := func(r *relay) { s.leave(false); s.host = r }
	// Either way it is lost and then back, which is a fault and its undoing.
	return func() { s.undone = append(s.undone, s.Elapsed()); moveTo(to) }, func() { s.strike(); moveTo(home) }
}

func stop(how func(*simnet.Host)) verb {
	return func(a *args) (do, undo func()) {
		r := a.relay()
		return func() { r.down++; how(r.Host) }, r.restart
	}
}

// drainTime is the longest that a relay waits for traffic to leave it.
const drainTime = 3 * time.Second

func drain(a *args) (do, undo func()) {
	w, r := a.world, a.relay()
	var exitAt time.Duration
	return func() {
		r.down, exitAt = r.down+1, w.Elapsed()+drainTime
		r.Do(func() { r.node.Routes.SetDraining(w.Now()) })
		w.After(drainTime, func() { w.strike(); r.Crash() })
	}, func() { w.After(exitAt-w.Elapsed(), r.restart) }
}

func pause(a *args) (do, undo func()) {
	r := a.relay()
	return r.pause, r.wake
}

// starve lets a relay run for only a small part of the time.
func starve(a *args) (do, undo func()) {
	w, r := a.world, a.relay()
	start, end := w.repeat(func() time.Duration {
		r.waiting++
		r.pause()
		return w.Between(20*time.Millisecond, 250*time.Millisecond)
	}, func() time.Duration {
		r.waiting--
		r.wake()
		return w.Between(10*time.Millisecond, 30*time.Millisecond)
	})
	return func() { r.starved++; start() }, func() { r.starved--; end() }
}

// twin starts a second relay with the first's name, linked to the other relay.
func twin(a *args) (do, undo func()) {
	w, original, peer := a.world, a.relay(), a.relay()
	r := w.addRelay(original.Name)
	r.down = 1
	w.AddLink(r.Host, peer.Host, 1, time.Millisecond)
	return r.restart, func() { r.down++; r.Crash() }
}

func oneway(a *args) (do, undo func()) {
	from, l := a.link()
	return func() { l.Cut(from) }, func() { l.Heal(from) }
}

func cutAll(links ...*simnet.Link) (do, undo func()) {
	each := func(change func(*simnet.Link, *simnet.Host)) func() {
		return func() {
			for _, l := range links {
				change(l, l.Hosts[0])
				change(l, l.Hosts[1])
			}
		}
	}
	return each((*simnet.Link).Cut), each((*simnet.Link).Heal)
}

func cut(a *args) (do, undo func()) {
	_, l := a.link()
	return cutAll(l)
}

// partition cuts a comma-separated set of relays off from the rest.
func partition(a *args) (do, undo func()) {
	var side []*simnet.Host
	for name := range strings.SplitSeq(a.word(), ",") {
		side = append(side, a.relayNamed(name).Host)
	}
	return cutAll(slices.DeleteFunc(slices.Clone(a.world.Links), func(l *simnet.Link) bool {
		return slices.Contains(side, l.Hosts[0]) == slices.Contains(side, l.Hosts[1])
	})...)
}

func reset(a *args) (do, undo func()) {
	w := a.world
	_, l := a.link()
	return func() { w.linkFailed[l] = w.Elapsed(); l.Reset() }, nothing
}

// delay lengthens a link, as a route change beneath it does.
func delay(a *args) (do, undo func()) {
	w := a.world
	_, l := a.link()
	by := a.duration()
	return func() { l.Delay += by; w.delayed[l]++ }, func() { l.Delay -= by; w.delayed[l]-- }
}

// cost is an operator's change to a link.
func cost(a *args) (do, undo func()) {
	_, l := a.link()
	to := uint32(a.number())
	var from uint32
	return func() { from = l.Cost; l.SetCost(to) }, func() { l.SetCost(from) }
}

// slow limits a link to a percentage of what one copy of one track needs.
func slow(a *args) (do, undo func()) {
	w := a.world
	_, l := a.link()
	percent := max(a.number(), 1)
	return func() { l.SetRate(int(time.Duration(payloadSize*w.frames*percent/100) * time.Second / w.period)) },
		func() { l.SetRate(0) }
}
