package move

import "slices"

const (
	// A relay can take about one handshake a millisecond beside its other work. So if each of its viewers
	// dials once in as many milliseconds as it has viewers, no fault makes a site dial faster than it can answer.
	// The waits start at one part in firstSpacing of that, which leaves a crowd of 25,000 three tries within P2's 3 s.
	firstSpacing = 40
	// largestCrowd bounds the wait, whatever a relay says.
	largestCrowd Time = 30_000
	// A viewer that has never reached a relay can't tell a dead site from a swamped one, and takes it for a crowd of unknownCrowd.
	unknownCrowd Time = 4000
	// When it could have dialled for this long and is playing, a viewer has its whole budget again.
	budgetRenewal Time = 10_000
)

// budget spaces the dials of searches by the size of the crowd that makes the same ones. A late
// relay looks like a dead one, and dials make the others late too, so without it one hiccup darkens a site.
type budget struct {
	crowd Time // the viewers of the last relay that brought a group, or else of the last that answered
	spent int  // dials since it was renewed
	next  Time
	// free are relays whose process has ended. One that starts again is empty, so each is owed a dial outside the budget.
	free []string
}

// spend counts a dial. After the first, the next may go at leaveBy, which is the last moment for a move to end in time.
func (b *budget) spend(now, leaveBy Time, random *random) {
	wait := doubled(b.crowd/firstSpacing, b.spent, b.crowd)
	if b.next = now + wait*3/4 + random.below(wait/2+1); b.spent == 0 {
		b.next = min(b.next, max(leaveBy, now+urgentPatience))
	}
	b.spent++
}

// refund takes back a dial to a port where nothing listens, which burdened nobody.
func (b *budget) refund(now Time) { b.spent, b.next = max(b.spent-1, 0), now }

func (b *budget) allows(relay string, now Time) bool {
	return now >= b.next || slices.Contains(b.free, relay)
}

// played takes a group from a relay with so many viewers.
func (b *budget) played(now, crowd Time) {
	if b.crowd, b.free = crowd, nil; now-b.next >= budgetRenewal {
		b.spent = 0
	}
}
