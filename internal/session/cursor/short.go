package cursor

import (
	"cmp"
	"time"
)

// A stock viewer's groups are each confirmed before they end. Those that are shorter than a round trip would fall
// behind, so several share one answer. A proxy hides the round trip from the kernel, and only the answers show it.

// neverShort is a period that needs none of this. Only a queue makes a round trip half as long.
const neverShort = 500 * time.Millisecond

func (t *Turn) mayBeProxied() bool {
	return t.OwedSignal() && !t.Line.Revocable && t.View.Period > 0 && t.View.Period < neverShort
}

// noteTrip takes the time in which a small group was confirmed.
func (t *Turn) noteTrip(took time.Duration) {
	if t.Line.trip = took; t.mayBeProxied() {
		t.Line.leastTrip = min(cmp.Or(t.Line.leastTrip, neverShort), max(took, 1))
	}
}

// roundTrip is the kernel's, unless no answer has been quick enough for each group to have its own.
func (t *Turn) roundTrip() time.Duration {
	if t.mayBeProxied() && t.Line.leastTrip > t.View.Period*3/4 {
		return max(t.Line.RTT, t.Line.leastTrip)
	}
	return t.Line.RTT
}

func (t *Turn) shortGroups() bool { return t.View.Period > 0 && t.View.Period < 2*t.roundTrip() }

// renewCredit follows a group that was confirmed. A slow reader's answers look like a long path's, so beyond what the
// kernel's round trip explains, credit starts at one group. It doubles for as long as more groups make the answer no later.
func (t *Turn) renewCredit() {
	l, period, trip := &t.Line, t.View.Period, t.roundTrip()
	if t.credit = 0; t.shortGroups() && t.took < l.RTT+period {
		t.credit = int(2 * l.RTT / period)
	}
	if t.shortGroups() && trip > l.RTT && t.took < trip*3/2+period {
		t.credit = max(t.credit, min(2*l.shared+1, int(2*trip/period)))
	}
	l.shared = t.credit
}

// KeepsOrder reports whether a new group must finish after the last. On QUIC that holds the end of a group
// shorter than a round trip for up to two, which a viewer that puts groups in order itself is spared.
func (t *Turn) KeepsOrder() bool {
	return !t.Notices || !t.shortGroups() || t.View.Period >= neverShort
}
