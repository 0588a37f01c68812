package viewer

import "time"

const (
	// maxWindow is the longest that viewers may wait for their slots, or for the network.
	maxWindow = 800 * time.Millisecond
	// maxCoreUse is the share of the cores above which newcomers are refused. The rest
	// is for the bursts, and for a dead neighbour's viewers and feeds, which come at once.
	maxCoreUse = 1.0 / 3
	// With fewer subscriptions than a crowd, they may all be behind one poor line.
	crowd = 200
	// Under lightLoad of the capacity and without a crowd, a long wait is a hiccup.
	lightLoad = 0.25
)

// strained reports whether the sends are already too late to take another viewer,
// on a machine or a network that is slower than the capacity says.
func (h *Hub) strained(mover bool) bool {
	if 1-h.admission.headroom() < lightLoad && h.subscriptions.Load() < crowd {
		return false
	}
	// One long burst is a hiccup, which keeps newcomers out only while it lasts.
	now := time.Now()
	lag := h.slots.lag(now)
	_, wait := h.slots.window(now)
	_, _, jam := h.slots.network.state(now)
	return max(wait, jam).Seconds() > allowedShare(mover)*maxWindow.Seconds() ||
		lag > 2*maxWindow || !mover && (lag > maxWindow || h.coreUse() > maxCoreUse)
}

func (h *Hub) coreUse() float64 {
	return h.usage.share(h.ranks.Load(), h.refused.Load(), h.subscriptions.Load())
}

// Busy reports whether a viewer would be refused, whatever it asked for. A mover
// comes from another relay, and may use the room that is kept from newcomers.
func (h *Hub) Busy(mover bool) bool {
	// A relay that is sending most of a crowd away is no use to its neighbours' crowds.
	if cutOff := h.cutOff.Load(); mover && cutOff >= crowd && 2*cutOff > h.subscriptions.Load() {
		return true
	}
	return 1-h.admission.headroom() >= allowedShare(mover) || h.strained(mover)
}

// AdmitPlayer reports whether there is room for a new HLS player. Those hold no
// subscription, so a crowd of them alone shows only in the use of the cores.
func (h *Hub) AdmitPlayer() bool {
	full := h.Busy(false) || h.coreUse() > 2*maxCoreUse
	if full {
		h.CountRefusal()
	}
	return !full
}

// CountRefusal counts a client that was refused before it could subscribe.
func (h *Hub) CountRefusal() { h.refused.Add(1) }

// HandshakePause is how long each core should rest between handshakes, so that
// they give way to sends that are overdue, and leave no queue for the cores in which
// links and signs of life would wait. They never stop, since sources and a dead
// neighbour's viewers need them too. A newcomer, who has no picture to lose, gives way
// to sends almost at once.
func (h *Hub) HandshakePause(newcomer bool) time.Duration {
	// A rest of 1 ms lets a core take about half of the handshakes that it could.
	const lagForOne, waitingForOne, longest = 150 * time.Millisecond, 2, 20
	behind := h.slots.lag(time.Now()).Seconds() / lagForOne.Seconds()
	if newcomer {
		const sooner, atMost = 15, 3
		behind = max(behind, min(sooner*behind, atMost))
	}
	rest := max(behind*behind, float64(h.slots.packing.runnable()/(waitingForOne*h.cores)))
	return time.Duration(min(rest, longest)) * time.Millisecond
}
