package admit

import (
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/core/site"
	"github.com/hitless/hitless/internal/format/lite"
)

// Crowd is the size of the audience as libraries are told it. They space their retries by it, and take a relay
// to have a port of a gigabit or more. Where a crowd has a slower one, each viewer counts for as many more.
func (g *Gate) Crowd() uint64 {
	const assumedPort = 1e9
	viewers := float64(g.Viewers())
	if viewers >= crowd && g.egress > 0 {
		viewers *= max(assumedPort/g.egress, 1)
	}
	return uint64(viewers)
}

// WasLate reports whether groups have been late within the last period. One goroutine should call it several times a second.
func (g *Gate) WasLate() bool {
	const period = 2 * time.Second
	lag := g.sends.Lag()
	g.Meter.Locked(func(r *room.Room, now time.Time) {
		if r.Late(lag) || r.Struggles(now) {
			g.lateAt = now
		}
	})
	return time.Since(g.lateAt) < period
}

// StayAdvice is the code in a sign of life. CodeOverloaded tells a library that the site has no room for it elsewhere.
func (p *Party) StayAdvice() lite.Code {
	if p.Parks && p.gate.siteFull(true) {
		return lite.CodeOverloaded
	}
	return 0
}

// SetShortage says whom the relay's neighbours have no room for.
func (g *Gate) SetShortage(s site.Shortage) {
	g.shortage.Store(int32(s))
	g.Meter.ForSend(func(r *room.Room, _ time.Time) { r.SetSiteFull(g.siteFull(true)) })
}

// siteFull reports whether a crowd would try this relay's neighbours in vain.
func (g *Gate) siteFull(mover bool) bool {
	shortage := site.Shortage(g.shortage.Load())
	return g.Viewers() >= crowd && (shortage == site.OfAll || shortage == site.OfNewcomers && !mover)
}
