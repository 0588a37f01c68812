package hls

import (
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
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

// openOrDecline is open for a cache that is trying. A relay that sees the whole mesh starts no
// move: no other could do better, and a change of relay has its own risks.
func (h *Handler) openOrDecline(b bound, n name, l links) (file, error) {
	cutOff := h.cutOff(n.channel)
	if h.table.sendsAway(n, cutOff) {
		return file{}, errElsewhere
	}
	b = b.within(promptly)
	f, err := h.open(b, n, l, trying)
	switch {
	case cutOff && !h.table.underWay(n.channel), errors.Is(err, errMayBeBack):
		return file{}, errElsewhere
	case errors.Is(err, errCannotGoOn): // one that saw the change may
		return file{}, refusal{http.StatusForbidden, err.Error()}
	case b.passed():
		return file{}, errNotYet
	}
	return f, err
}

// cutOff reports whether the relay has lost sight of another that may have a source of the channel.
func (h *Handler) cutOff(channel string) bool {
	return h.table.edge.CutOff() && !h.table.edge.InView(channel)
}

// sendsAway reports whether the channel brings nothing here, and may do so elsewhere. A cache
// that has gone is sent away until the playlists are free of the gaps that were listed meanwhile.
func (t *table) sendsAway(n name, cutOff bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	e := t.channels[n.channel]
	switch {
	case !cutOff && (e == nil || !e.sentAway):
		return false
	case !e.anyTrack(func(*track) bool { return true }):
		return !t.edge.Live(n.channel)
	case !e.anyTrack((*track).lit):
		e.sentAway = e.sentAway || n.kind == listSuffix
		return true
	}
	e.sentAway = e.sentAway && e.anyTrack(func(tr *track) bool {
		return tr.lit() && !tr.empty() && slices.ContainsFunc(tr.listed(), (*segment).gap)
	})
	return e.sentAway
}

// underWay needs a second segment. When a source returns, a relay that was not serving it
// must not take the players from one that was, whose first group is a moment later.
func (t *table) underWay(path string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.channels[path].anyTrack(func(tr *track) bool { return tr.lit() && (tr.entries > 1 || tr.stopped()) })
}

func (t *track) lit() bool {
	return t.condition != contract.CutOff && t.condition != contract.Unavailable
}

// anyTrack may be called on nil.
func (e *entry) anyTrack(match func(*track) bool) bool {
	if e == nil {
		return false
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.ContainsFunc(e.tracks, match)
}
