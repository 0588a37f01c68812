package hls

import (
	"net/http"
	"sync"
	"time"
)

// Gate has the relay's room; see admit.Gate.
type Gate interface {
	AdmitPlayer(rate float64) bool
	SentToPlayer(bytes int)
}

var errOverloaded = refusal{http.StatusServiceUnavailable, "overloaded: this relay takes no new players; try another"}

// newcomers are the connections on which a player has lately been admitted. One that keeps asking for the index is still one player.
type newcomers struct{ connections sync.Map }

func (n *newcomers) admit(gate Gate, connection string, rate float64) bool {
	const lately = 12 * time.Second
	if _, known := n.connections.Load(connection); known {
		return true
	}
	if !gate.AdmitPlayer(rate) {
		return false
	}
	n.connections.Store(connection, true)
	time.AfterFunc(lately, func() { n.connections.Delete(connection) })
	return true
}
