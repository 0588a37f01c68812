package move

import (
	"cmp"
	"slices"
)

const (
	// A relay can take about one handshake a millisecond beside its other work. So if each of its viewers
	// dials once in as many milliseconds as it has viewers, no fault makes a site dial faster than it can answer.
	// The waits start at one part in firstSpacing of that, which leaves a crowd of 25,000 three tries within P2's 3 s.
	firstSpacing = 40
	// leastCrowd is so many viewers that their handshakes would queue.
	leastCrowd Time = 500
	// largestCrowd bounds the wait, whatever a relay says.
	largestCrowd Time = 30_000
	// A viewer that has never reached a relay can't tell a dead site from a swamped one, and assumes a crowd of unknownCrowd.
	// For refusalMemory, a newcomer that is refused takes the wait that it is told for the size of the crowd, or else refusedCrowd.
	unknownCrowd, refusedCrowd, refusalMemory Time = 4000, 20_000, 30_000
	// A viewer that is playing, and could have dialled for this long, starts again from the shortest wait.
	renewal Time = 10_000
	// A relay asks a mover to wait for over busySite only once it has refused more than one dead relay sends it. Its neighbours will be full too.
	busySite Time = 2000
	// LeastRepeat is the shortest wait before a dial that has had no answer at all is repeated beside itself.
	LeastRepeat Time = 2000
)

// gate decides when a viewer may next ask something of a relay: a dial, a subscription or an idle question.
// A late relay looks like a dead one, and retries make the others late too, so without it one hiccup darkens a site.
//
// It has two waits. All dials share one, which doubles up to the size of the crowd that makes the same dials.
// And a relay that has failed or refused rests, for as long as it says or else by the same doubling.
type gate struct {
	roster *Roster

	crowd  Time // the viewers of the last relay that brought a group, or else of the last that answered
	played Time // when a media track last had a group

	opened   int // connections, ever
	dials    int // since the renewal
	nextDial Time
	// Relays that may be dialled before nextDial, once each: those that have restarted,
	// and so are empty, and the last one that said when to come back.
	restarted []string
	invited   string

	refusals   int // since the last group
	refused    Time
	turnedAway Time     // the crowd that the last refusal implies
	absent     []string // relays that have failed without refusing
}

func newGate(roster *Roster) gate {
	return gate{roster: roster, crowd: unknownCrowd, played: longAgo, refused: longAgo}
}

func (g *gate) newcomer() bool { return g.played == longAgo }
func (g *gate) inCrowd() bool  { return g.crowd >= leastCrowd }

// full reports whether a relay has lately refused the viewer.
func (g *gate) full(now Time) bool { return now-g.refused < refusalMemory }

// siteFullUntil returns until when a crowd should leave the site of the relay that has invited it alone.
func (g *gate) siteFullUntil() Time {
	if g.invited == "" || g.turnedAway <= busySite {
		return longAgo
	}
	return g.askAt(g.invited)
}

// longestWait is the limit of the doubling.
func (g *gate) longestWait(now Time) Time {
	if g.newcomer() && g.full(now) {
		return max(g.crowd, g.turnedAway)
	}
	return g.crowd
}

// wait returns the time to leave after so many tries, with jitter.
func (g *gate) wait(tries int, longest Time) Time {
	wait := doubled(longest/firstSpacing, tries, longest)
	return wait*3/4 + g.roster.random.below(wait/2+1)
}

// askAt returns when relay may be asked something on an open connection.
func (g *gate) askAt(relay string) Time { return g.roster.restsUntil(relay) }

// dialAt returns when relay may be dialled.
func (g *gate) dialAt(relay string) Time {
	if relay == g.invited || slices.Contains(g.restarted, relay) {
		return g.askAt(relay)
	}
	return max(g.askAt(relay), g.nextDial)
}

// dial counts a dial, unless it is one that may come early, and reports whether it did.
// After the first, the next may go at leaveBy, which is the last moment for a move to end in time.
func (g *gate) dial(relay string, now, leaveBy Time) (counted bool) {
	if g.restarted = without(g.restarted, relay); relay == g.invited {
		g.invited = ""
	}
	if now < g.nextDial {
		return false
	}
	if g.nextDial = now + g.wait(g.dials, g.longestWait(now)); g.dials == 0 {
		g.nextDial = min(g.nextDial, max(leaveBy, now+urgentPatience))
	}
	g.dials++
	return true
}

// repeat returns how often a dial that has no answer may send its first packet afresh.
func (g *gate) repeat(now Time) Time { return max(g.longestWait(now)/2, LeastRepeat) }

// refund takes back a dial to a port where nothing listens, which burdened nobody.
func (g *gate) refund(now Time) { g.dials, g.nextDial = max(g.dials-1, 0), now }

// restart notes that relay's process has ended.
func (g *gate) restart(relay string) { g.restarted = append(without(g.restarted, relay), relay) }

// failed rests a relay whose connection or request, begun at since, has failed. retry is the wait that it asked for, or 0.
func (g *gate) failed(relay string, cause Cause, retry, since, now Time) {
	g.roster.Failed(relay, since, now, cause == Rejected || cause == Limit)
	if g.absent = without(g.absent, relay); cause != Full {
		// A crowd knocks at its dead relays about once a second in all, so that it is spread out when they return together.
		if g.absent = append(g.absent, relay); cause == Gone && g.inCrowd() && !g.newcomer() && len(g.absent) > 1 {
			half := min(Time(len(g.absent)), 3) * maxBackoff / 2
			g.roster.Rest(relay, now+half+g.roster.random.below(half))
		}
		return
	}
	if g.refused, g.turnedAway = now, cmp.Or(retry, refusedCrowd); retry == 0 {
		// However small the crowd, the viewer's relays together are asked about once a second.
		retry = g.wait(g.refusals, max(g.longestWait(now), Time(g.roster.Len())*maxBackoff))
	} else {
		retry, g.invited = retry+g.roster.random.below(retry/10+1), relay
	}
	if g.invited == relay && g.turnedAway > busySite {
		if !g.newcomer() { // it may then try any relay of that site
			g.nextDial = min(g.nextDial, now+retry)
		} else if g.refusals > 0 || g.opened > 1 { // it can't tell which those are, so it tries one more
			g.nextDial = max(g.nextDial, now+retry/2)
		}
	}
	g.refusals++
	g.roster.Rest(relay, now+retry)
}

// served takes a group from a relay with so many viewers. Failures are forgotten if the viewer
// has all that it wants, or has just stopped being a newcomer, whom more relays refuse.
func (g *gate) served(now, crowd Time, media, content bool) {
	if g.crowd, g.restarted = crowd, nil; now-g.nextDial >= renewal {
		g.dials = 0
	}
	if content || media && g.newcomer() {
		if g.newcomer() && g.refusals > 0 {
			g.dials, g.nextDial = 0, now // its waits were for refusedCrowd
		}
		g.refusals, g.refused, g.invited, g.absent = 0, longAgo, "", nil
		clear(g.roster.backoff)
	}
	if media { // a state track needs no seat, and so gives no claim to the room that is kept for movers
		g.played = now
	}
}
