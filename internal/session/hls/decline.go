package hls

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/port"
)

// failoverHeader comes from a cache that has several relays to ask.
const failoverHeader = "Hitless-Failover"

// attempt is the value of the failoverHeader, if there is one.
type attempt string

const (
	// trying: the cache can ask another relay.
	trying attempt = "try"
	// insisting: no relay served it when it tried.
	insisting attempt = "insist"
)

// promptly bounds the wait of a cache that is trying, so that it can soon tell a relay that is paused.
const promptly = time.Second

var (
	// A cache takes a 5xx for the whole relay's failure, and would move its other channels too.
	errElsewhere = refusal{http.StatusForbidden, "this relay is cut off from part of the mesh, and is not getting the channel; try another"}
	errMayBeBack = errors.New("the channel is unavailable: it has ended, but this relay is cut off from part of the mesh, where it may be back")
	errNotYet    = refusal{http.StatusGatewayTimeout, "the file is not ready; insist"}
)

// desertion is how far a cache's players have left a count. If they came back to it from another
// relay they would find gaps, and lower numbers if that relay had missed a restart.
type desertion uint8

const (
	attended desertion = iota
	sentAway           // the cache was told to try elsewhere, and has not come back to insist
	replaced           // it came back only when the channel did, and has a new count for good
)

// openOrDecline is open for a cache that is trying. A relay that sees the whole mesh starts no
// move: no other could do better, and a change of relay has its own risks.
func (h *Handler) openOrDecline(ctx context.Context, n name, from *bookmark, l links) (file, error) {
	cutOff := h.table.edge.CutOff()
	if h.table.sendsAway(n, cutOff) {
		return file{}, errElsewhere
	}
	ctx, cancel := context.WithTimeout(ctx, promptly)
	defer cancel()
	f, err := h.open(ctx, n, from, l, trying)
	switch {
	case cutOff && !h.table.underWay(n.channel), errors.Is(err, errMayBeBack):
		return file{}, errElsewhere
	case ctx.Err() != nil:
		return file{}, errNotYet
	}
	return f, err
}

// sendsAway reports whether the channel brings nothing here, and may do so elsewhere.
func (t *table) sendsAway(n name, cutOff bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	cs := t.channels[n.channel]
	switch {
	case !cutOff && !slices.ContainsFunc(cs, func(e *entry) bool { return e.desertion == sentAway }):
		return false
	case !cs.anyTrack(func(*track) bool { return true }):
		return !t.edge.Live(n.channel)
	case cs.anyTrack((*track).lit):
		return false
	}
	if n.kind == listSuffix {
		cs.turn(attended, sentAway)
	}
	return true
}

// underWay needs a second segment. When a source returns, a relay that was not serving it
// must not take the players from one that was, whose first group is a moment later.
func (t *table) underWay(path string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.channels[path].unreplaced().anyTrack(func(tr *track) bool { return tr.lit() && (len(tr.segments) > 1 || tr.stopped()) })
}

func (t *track) lit() bool { return t.condition != port.CutOff && t.condition != port.Unavailable }

// openTo returns the counts that may serve a request, and notes what that says of their players.
func (cs counts) openTo(n name, a attempt) counts {
	switch {
	case a != trying && a != insisting || n.kind == initSuffix || n.kind == segmentSuffix:
		return cs
	case a == trying && len(cs) < maxCounts:
		cs.turn(sentAway, replaced)
	case n.kind == listSuffix:
		cs.turn(sentAway, attended)
	}
	return cs.unreplaced()
}

func (cs counts) turn(from, to desertion) {
	for _, e := range cs {
		if e.desertion == from {
			e.desertion = to
		}
	}
}

func (cs counts) unreplaced() counts {
	return slices.DeleteFunc(slices.Clone(cs), func(e *entry) bool { return e.desertion == replaced })
}

func (cs counts) anyTrack(match func(*track) bool) bool {
	return find(slices.All(cs), func(c *channel) bool { return slices.ContainsFunc(c.tracks, match) }) != nil
}
