package client

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
)

// A Publisher sends a second copy while it moves, and one to each side of a partition. This file keeps
// those from filling a line that has room only for one.

const (
	// behindAfter is how long media or a probe waits before the line is taken to be full.
	behindAfter = 2 * probeInterval
	// sideBehindAfter is one uplink's wait for which a side of a partition is given up.
	sideBehindAfter = time.Second
	// spentAfter is the age from which a group that waits for the line will miss the default budget.
	spentAfter = keepFor - 700*time.Millisecond
	// passedOn is how long a relay takes to pass on what it has received.
	passedOn = 300 * time.Millisecond
	// catchUp is how long the backlog of a move or a second copy may take to clear.
	catchUp = 10 * time.Second
	// askedWithin is how long a side's viewers take to ask for a source that has just come, and its relay to say so.
	askedWithin = 3 * time.Second
	// longestGroup is how long a relay may need to get a group that has just begun.
	longestGroup = 9 * time.Second
)

func (u *uplink) isCutOff() bool { return u.state == uplinkCutOff }
func (u *uplink) works() bool    { return u.state == uplinkUp || u.isCutOff() }

// hasSide reports whether the uplink is kept for one side of a partition.
func (u *uplink) hasSide() bool { return u.isCutOff() || u.resting || u.seeks }

func (u *uplink) rest(resting bool) {
	u.resting = resting
	u.load.rest(resting)
}

func (u *uplink) hear(n lite.Notice) {
	yes := n.Frames > 0
	if n.Kind == lite.NoticePreceded {
		u.preceded = yes
		return
	}
	if u.seeks = u.watched && !yes && len(u.forgone) > 0; u.seeks {
		u.forgone = nil // they may still have viewers
	}
	u.watched, u.unwatched = yes, !yes
}

// reach is the number of relays on the uplink's side, with which the side's name begins.
func (u *uplink) reach() int {
	count, _, _ := strings.Cut(u.side, "-")
	n, _ := strconv.Atoi(count)
	return n
}

// sides returns the sides of a partition that are being served or are about to be, or for which the line has no room.
func (k *keeper) sides() (sides []string) {
	for _, u := range k.uplinks {
		if u.hasSide() {
			sides = append(append(sides, u.side), u.forgone...)
		} else if u.state == uplinkDialling && u.found != "" {
			sides = append(sides, u.found)
		}
	}
	return sides
}

// admit lets u announce the channel on the side that it has found, unless another dial was there first.
func (k *keeper) admit(u *uplink, side string, now time.Time) {
	if slices.Contains(k.sides(), side) {
		k.handle(uplinkEvent{uplink: u, state: uplinkNeedless, side: side}, now)
		return
	}
	u.found = side
	close(u.needed)
}

// settleSides turns to a relay that is cut off if there is no better, and keeps only one on each side.
func (k *keeper) settleSides(now time.Time) {
	if u := find(k.uplinks, func(u *uplink) bool { return u.hasSide() && u.works() }); u != nil && (k.current == nil || !k.current.works()) {
		u.seeks = u.resting // the side that was served may have another relay
		k.turnTo(u, now)
	}
	// A side that gains a viewer is served, unless that would take the channel from others. Of a pair, the later source goes.
	switch u := find(k.uplinks, func(u *uplink) bool { return u.resting && u.works() && u.watched }); {
	case u == nil, u.side == k.current.side: // the cut has healed
	case u.preceded && k.current.preceded: // its partner may be resting there too, and about to leave
	case now.Sub(u.confirmed) < askedWithin: // it had the viewer all along
		k.forgoSide(u, now)
	default:
		k.leaveSide(u, (k.current.unwatched || k.current.preceded) && !u.preceded, now)
	}
	// The mesh changed while the current one was dialled, and its relay has not seen what the first has lost.
	if c := k.current; c != nil && c.state == uplinkUp && now.Sub(c.confirmed) < linger {
		if first := find(k.uplinks, func(u *uplink) bool { return u.isCutOff() && u.side == c.side && u.dialled.Before(c.dialled) }); first != nil {
			k.turnTo(first, now)
			k.needless[c.relay] = c.side
			k.remove(c, now)
		}
	}
	for _, u := range slices.Clone(k.uplinks) {
		beside := func(other *uplink) bool { return other != u && other.works() && other.side == u.side }
		if u != k.current && u.isCutOff() && slices.ContainsFunc(k.uplinks, beside) {
			k.needless[u.relay] = u.side
			k.remove(u, now)
		}
	}
}

// vouchForCut tells relays whether the Publisher reaches two sides. One that took its loss for a crash then tells its other sources sooner.
func (k *keeper) vouchForCut() {
	for _, u := range k.uplinks {
		if !u.isCutOff() {
			continue
		}
		standing := lite.Unready
		if slices.ContainsFunc(k.uplinks, func(other *uplink) bool { return other.works() && other.side != u.side }) {
			standing = lite.Spanning
		}
		u.sess.standing.Store(uint32(standing))
	}
}

// spokeWithin tells a relay that is getting a backlog from one that has stopped.
func (u *uplink) spokeWithin(d time.Duration, now time.Time) bool { return now.Sub(u.lastHeard()) < d }

// isCaughtUp reports whether the relay has all but the latest of what was written, which a full line would have held up.
func (u *uplink) isCaughtUp(now time.Time) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return now.Sub(u.received) < behindAfter+u.nearest
}

// lighten sends less, since an uplink is behind by lag.
func (k *keeper) lighten(behind *uplink, lag time.Duration, now time.Time) {
	behind.behindAt = now
	if behind.moved && now.Sub(behind.announcedAt()) < resendRecent { // what it sends again holds up the group in progress
		behind.load.relieve(relief{finishedBy: behind.delivered, spentBy: now.Add(-spentAfter)})
	}
	for _, u := range slices.Clone(k.uplinks) {
		kept := k.current
		if kept == nil || !kept.works() || u == kept || u.confirmed.IsZero() || u.resting {
			continue
		}
		if u.spokeWithin(behindAfter, now) || kept.spokeWithin(behindAfter, now) {
			k.p.excuseBacklog(now, true)
		}
		switch {
		case u.isCutOff():
			// One alone may be behind for a moment on any line, as a new one is by the groups that it sends again.
			both := now.Sub(earlier(u.behindAt, kept.behindAt)) < behindAfter && !u.behindAt.IsZero() && !kept.behindAt.IsZero()
			if both || lag >= sideBehindAfter && behind.spokeWithin(behindAfter, now) {
				k.forgoSide(u, now)
			}
		case !u.leaveBy.IsZero() || !kept.spokeWithin(behindAfter, now):
		case u.state == uplinkDraining && u.spokeWithin(sideBehindAfter, now):
			if !u.spokeWithin(behindAfter, now) && kept.isCaughtUp(now) {
				continue // it may have paused, and must not be left the only copy of a group
			}
			u.leaveBy = now.Add(longestGroup) // each group goes to one of the two
			u.load.relieve(relief{begunSince: now})
			kept.load.relieve(relief{begunBy: now})
		case u.state == uplinkSilent:
			k.down(u, errSilent, now)
		default:
			k.remove(u, now)
		}
	}
}

// hasItsGroups reports whether the relay has passed on every group that was begun before leaveBy was set.
func (u *uplink) hasItsGroups() bool {
	u.mu.Lock()
	passed := u.received.Add(-passedOn)
	u.mu.Unlock()
	u.p.mu.Lock()
	defer u.p.mu.Unlock()
	for _, t := range u.p.tracks {
		if !t.cfg.State && !t.beganBetween(u.leaveBy.Add(-longestGroup), passed) {
			return false
		}
	}
	return true
}

// forgoSide gives up u's side or the current one: the newer if it has another source, or else one
// that has no viewers while the other has, or else the smaller.
func (k *keeper) forgoSide(u *uplink, now time.Time) {
	kept := k.current
	turn := kept.isCutOff() && u.reach() > kept.reach()
	if u.watched && kept.unwatched || u.unwatched && kept.watched {
		turn = u.watched
	}
	if kept.dialled.After(u.dialled) {
		turn = turn || kept.preceded
	} else {
		turn = turn && !u.preceded
	}
	k.leaveSide(u, turn, now)
}

// leaveSide stops sending to u's side, or turns to it and stops sending to the current one.
func (k *keeper) leaveSide(u *uplink, turn bool, now time.Time) {
	kept := k.current
	if turn {
		kept, u = u, kept
		k.turnTo(kept, now)
	}
	k.p.cfg.Logger.Warn("the line has no room for a copy to each side of the cut; leaving this one", "relay", withoutQuery(u.relay))
	if kept.seeks, u.seeks = false, false; u.unwatched && (!u.preceded || kept.preceded) {
		u.rest(true)
		return
	}
	kept.forgone = append(append(kept.forgone, u.side), u.forgone...)
	k.remove(u, now)
}

// delivered returns a time by which every finished group has gone into the mesh, as far as is known.
// What went to a relay that is cut off doesn't count acrossCut. It has been so for a while before it says it.
func (k *keeper) delivered(acrossCut bool) (at time.Time) {
	for _, u := range slices.Concat(k.uplinks, k.past) {
		u.mu.Lock()
		received, isolated := u.received, u.isolated
		u.mu.Unlock()
		if acrossCut && isolated && time.Since(received) < keepFor && !u.confirmed.IsZero() {
			return time.Time{}
		}
		if !u.confirmed.IsZero() && !u.resting && received.Sub(u.confirmed) > keepFor { // before that it may have had a backlog
			at = later(at, received.Add(-passedOn))
		}
	}
	return at
}

// excuseBacklog has probes that wait behind media count as answered for a while, if the relay is getting that media.
// At other times such a relay is left, since the path to another may be wider.
func (p *Publisher) excuseBacklog(now time.Time, crowded bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.excused = now.Add(catchUp); crowded {
		p.crowded = now.Add(sideBehindAfter)
	}
}

// excuses reports whether an overdue probe is put down to the Publisher's own backlog, when the relay
// has said nothing for so many intervals. Another copy's burst can keep everything from it for a while.
func (p *Publisher) excuses(unheard int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	return now.Before(p.excused) && unheard <= silentProbes || now.Before(p.crowded) && unheard <= 2*silentProbes
}
