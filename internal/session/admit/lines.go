package admit

import (
	"maps"
	"net/netip"
	"time"
)

// A steered player that changes channel gets a new id, and only its connection tells which seat it has left.
// If that seat's player is still there after all, its next reload is a mover's.

// line is the steered player whose playlists a connection has lately carried.
type line struct {
	seat        seatKey
	since, last time.Time
}

// noteLine takes a reload.
func (ps *players) noteLine(p Player) {
	if p.ID == 0 {
		return
	}
	l, now := ps.lines[p.From], time.Now()
	if l.last = now; l.seat != p.key() {
		l.seat, l.since = p.key(), now
	}
	ps.lines[p.From] = l
}

func (ps *players) forgetLines() {
	maps.DeleteFunc(ps.lines, func(_ netip.AddrPort, l line) bool { return time.Since(l.last) > ahead })
}

// vacate frees the seat of the player that has had a connection to itself. It needs players.mu.
func (g *Gate) vacate(from netip.AddrPort) {
	const alone = 500 * time.Millisecond // or a rush on a balancer's connection would pass one seat along
	l := g.players.lines[from]
	if s := g.players.seats[l.seat]; s != nil && l.seat.id != 0 && time.Since(l.since) >= alone {
		g.unseat(s)
		g.bookPlayers()
	}
}
