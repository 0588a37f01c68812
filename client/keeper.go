package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/clients/move"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

const (
	// dialStagger is how long one dial is left alone before another joins it.
	dialStagger = 300 * time.Millisecond
	// sideStagger takes its place in the search for another side of a cut. Most relays are not there, and 1.7 s have gone already.
	sideStagger = 40 * time.Millisecond
	// linger is how long a relay that is being left is still served, so that the
	// mesh can change over at a group boundary.
	linger = 6 * time.Second
	// closeWait is how long Close goes on looking for a relay to tell.
	closeWait = 10 * time.Second
	// judgedWithin is how long after taking a source a relay may yet refuse it for what its tracks turn out to be.
	judgedWithin = 10 * time.Second
	// inTransit is how long an announcement may be on its way after its connection was given up.
	inTransit = 30 * time.Second
)

// keeper keeps a Publisher connected: it dials the next relay before it leaves
// the last. It is one goroutine, and owns its fields.
type keeper struct {
	p       *Publisher
	roster  *move.Roster
	epoch   epoch
	events  chan uplinkEvent
	workers sync.WaitGroup

	uplinks   []*uplink
	past      []*uplink // those given up within inTransit
	current   *uplink   // the last to come up, while it lasts
	connected bool      // one has been up
	nextDial  time.Time
	troubled  time.Time // when the current uplink last changed its state or its side
	cutAt     time.Time // when a relay last told of a cut that was news
	closed    time.Time // when Close was called
	rejecters []string
	needless  map[string]string // the side of a partition that each relay was on when it was found so
}

func (k *keeper) run() {
	p := k.p
	defer close(p.done)
	defer k.workers.Wait()
	defer k.use(nil)
	k.needless = map[string]string{}
	closing := p.closing
	for p.Err() == nil {
		var alarm <-chan time.Time
		if again := k.step(time.Now()); !again.IsZero() {
			alarm = time.After(time.Until(again))
		}
		select {
		case e := <-k.events:
			k.handle(e, time.Now())
		case <-alarm:
		case <-closing:
			closing, k.closed = nil, time.Now()
		case <-p.Done():
		}
	}
}

// turnTo makes u the current uplink. The last one lingers from now.
func (k *keeper) turnTo(u *uplink, now time.Time) {
	if k.current == u {
		return
	}
	k.p.cfg.Logger.Info("publishing", "relay", withoutQuery(u.relay), "channel", k.p.cfg.Channel, "source", k.p.cfg.Source)
	if k.current != nil {
		k.current.since = now
	}
	u.rest(false)
	k.use(u)
}

func (k *keeper) use(u *uplink) {
	k.current = u
	k.p.mu.Lock()
	defer k.p.mu.Unlock()
	k.p.serving = u
}

func (k *keeper) handle(e uplinkEvent, now time.Time) {
	u, log := e.uplink, k.p.cfg.Logger.With("relay", withoutQuery(e.uplink.relay))
	if !slices.Contains(k.uplinks, u) || u.state == uplinkDraining && e.state < uplinkDown {
		return
	}
	if u.works() && now.Sub(u.confirmed) >= judgedWithin {
		k.rejecters = nil
	}
	if e.state == uplinkBehind {
		k.lighten(u, e.lag, now)
		return
	}
	if e.state == uplinkTold {
		u.hear(e.notice)
		return
	}
	if e.state == uplinkFound {
		k.admit(u, e.side, now)
		return
	}
	// A relay that has lost sight of just one other names its new side first, and says only later that it is cut off.
	if foretold := e.state == uplinkCutOff && u.state == uplinkUp && e.side == u.side; u == k.current && !foretold {
		k.troubled = now
	}
	if e.state == uplinkCutOff && (e.side != u.side || u.state == uplinkUp) {
		k.cutAt = now
	}
	if e.state == uplinkDraining {
		k.needless[u.relay] = u.side // its exit will change that name
	}
	if e.side != u.side {
		u.forgone, u.seeks = nil, false
	}
	if u.side = e.side; e.state == u.state {
		return
	}
	wasCutOff := u.isCutOff()
	u.state, u.since = e.state, now
	if u.works() {
		if !k.connected {
			close(k.p.taken)
		}
		k.connected = true
	} else if wasCutOff && u == k.current {
		k.nextDial = now // the move doesn't wait for a dial that looks for another side
	}
	if u.confirmed.IsZero() && u.works() {
		if u.confirmed = now; u.moved {
			k.p.excuseBacklog(now, false)
		}
	}
	switch e.state {
	case uplinkUp:
		if u.resting && k.current != nil && k.current.works() {
			return
		}
		if k.current != u && k.current != nil && k.current.state == uplinkUp {
			if !wasCutOff {
				k.remove(u, now) // it lost the race, or has been left already
				return
			}
			if now.Sub(k.current.confirmed) > linger {
				return // it lingers. After a short cut, as while a neighbour restarts, the Publisher stays where it was.
			}
		}
		k.turnTo(u, now)
		k.stopDials(func(*uplink) bool { return true }, now)
	case uplinkCutOff:
		k.stopDials(func(other *uplink) bool { return !other.yields() }, now) // they would send a copy to this side too
		log.Warn("the relay is cut off from part of the mesh; looking for one on another side")
	case uplinkNeedless:
		k.needless[u.relay], k.nextDial = e.side, now
		k.remove(u, now)
	case uplinkSilent:
		log.Warn("the relay is silent; trying another")
	case uplinkDraining:
		log.Info("the relay is draining; trying another")
	case uplinkDown:
		k.down(u, e.err, now)
	case uplinkFinished:
		k.p.flushed = true
		k.remove(u, now)
	}
}

// stopDials gives up some of the dials under way, and lets the next begin at once.
func (k *keeper) stopDials(which func(*uplink) bool, now time.Time) {
	k.nextDial = now
	for _, u := range slices.Clone(k.uplinks) {
		if u.state == uplinkDialling && which(u) {
			k.remove(u, now)
		}
	}
}

func (k *keeper) down(u *uplink, err error, now time.Time) {
	if rejected(err) && now.Sub(u.confirmed) < judgedWithin {
		u.confirmed = time.Time{} // the relay never really took the source
	}
	k.remove(u, now)
	if codeOf(err) == lite.CodeReplaced && !k.replacedItself(u) {
		k.p.stop(fmt.Errorf("source %q of %q at %s: %w", k.p.cfg.Source, k.p.cfg.Channel, withoutQuery(u.relay), ErrReplaced))
		return
	}
	refused := rejected(err) // only the relay can say so; a timeout is never final
	if k.roster.News(u.relay, k.epoch.millis(u.dialled), k.epoch.millis(now)) {
		k.p.cfg.Logger.Warn("lost a relay, or cannot reach it; still trying", "relay", withoutQuery(u.relay), "error", err)
	}
	// A source's hello is refused only for the moment, in a crowd's rush, and its viewers are waiting.
	k.roster.Failed(u.relay, k.epoch.millis(u.dialled), k.epoch.millis(now), turnedAway(err) && !errors.Is(err, transport.ErrBusy))
	if wait := transport.RetryIn(err); wait > 0 {
		k.roster.Rest(u.relay, k.epoch.millis(now.Add(wait)))
	}
	k.nextDial = now
	if !refused || slices.ContainsFunc(k.uplinks, (*uplink).works) { // one that is cut off still takes the token
		return
	}
	// A second rejection by one relay means that the others have had their turn. But a token
	// that a relay has taken is sound, unless several say otherwise.
	again := slices.Contains(k.rejecters, u.relay)
	if !again {
		k.rejecters = append(k.rejecters, u.relay)
	}
	if again && !k.connected || len(k.rejecters) >= move.Quorum(k.roster.Len()) {
		k.p.stop(fmt.Errorf("%w by %s: %w", ErrRefused, withoutQuery(u.relay), err))
	}
}

// replacedItself reports whether another of the Publisher's connections may have taken the name from
// u. Two URLs can lead to one relay, and an announcement can arrive after its connection was given up.
func (k *keeper) replacedItself(u *uplink) bool {
	k.past = without(k.past, u)
	u.mu.Lock()
	working := later(u.announced, u.received.Add(-passedOn)) // it still had the name then
	u.mu.Unlock()
	other := find(slices.Concat(k.uplinks, k.past), func(other *uplink) bool {
		return !other.yields() && !other.announcedAt().IsZero() && (other.confirmed.IsZero() || other.confirmed.After(working))
	})
	k.past = without(k.past, other) // it can do so only once
	return other != nil
}

func (k *keeper) remove(u *uplink, now time.Time) {
	if u.close(); !u.confirmed.IsZero() {
		k.rejecters = nil
	}
	u.since, k.uplinks, k.past = now, without(k.uplinks, u), append(k.past, u)
	k.past = slices.DeleteFunc(k.past, func(old *uplink) bool { return now.Sub(old.since) > inTransit })
	if k.current == u {
		k.use(nil)
	}
}

// step does what is due, and returns when to step again.
func (k *keeper) step(now time.Time) (again time.Time) {
	serving := false
	k.settleSides(now)
	k.vouchForCut()
	for _, u := range slices.Clone(k.uplinks) {
		var limit time.Time
		switch {
		case u.state == uplinkDialling:
			limit = u.dialled.Add(dialTimeout + announceWait)
		case u.state == uplinkSilent:
			limit = u.since.Add(silenceLimit)
		case u.resting && u.works() && k.current != nil && k.current.isCutOff():
		case u != k.current && u.state != uplinkCutOff: // that is kept for its own viewers
			if limit = u.since.Add(linger); !u.leaveBy.IsZero() && !u.hasItsGroups() {
				limit = later(limit, earlier(u.leaveBy, now.Add(probeInterval)))
			}
		}
		if !limit.IsZero() && !now.Before(limit) {
			if u.state == uplinkDraining {
				k.remove(u, now)
			} else {
				k.down(u, errSilent, now)
			}
			continue
		}
		serving = serving || u.works() || u.state == uplinkDraining
		again = earlier(again, limit)
	}
	if !k.closed.IsZero() && !serving {
		limit := k.closed.Add(closeWait)
		if k.p.flushed || !now.Before(limit) {
			k.p.stop(ErrClosed)
			return time.Time{}
		}
		again = earlier(again, limit)
	}
	if k.current != nil && k.current.state == uplinkUp && !k.current.seeks || k.p.flushed {
		return again
	}
	return earlier(again, k.dial(now))
}

func (k *keeper) dial(now time.Time) (again time.Time) {
	if now.Before(k.nextDial) {
		return k.nextDial
	}
	sides := k.sides()
	// What is known outlasts a move, which most likely ends on the same side.
	maps.DeleteFunc(k.needless, func(_, side string) bool { return len(sides) > 0 && !slices.Contains(sides, side) })
	// Two connections to one relay would replace each other.
	relay, retry := k.roster.Take(k.epoch.millis(now), func(relay string) bool {
		return len(sides) > 0 && k.needless[relay] != "" || slices.ContainsFunc(k.uplinks, func(u *uplink) bool { return u.relay == relay })
	})
	if relay == "" {
		return k.epoch.time(retry)
	}
	u := &uplink{p: k.p, relay: relay, dialled: now, moved: k.connected, described: map[*Track]bool{}, events: k.events}
	u.served, u.needed, u.delivered, u.troubled = sides, make(chan struct{}), k.delivered(len(sides) > 0 || now.Sub(k.cutAt) < keepFor), k.troubled
	u.ctx, u.close = context.WithCancel(k.p.running)
	if k.uplinks, k.nextDial = append(k.uplinks, u), now.Add(dialStagger); u.yields() {
		k.nextDial = now.Add(sideStagger)
	}
	k.workers.Go(u.run)
	return k.nextDial
}
