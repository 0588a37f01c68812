package admit

import (
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/core/site"
	"github.com/hitless/hitless/internal/format/lite"
)

// Crowd is the size of the audience as libraries are told it. They space their retries by it, and take a relay
// to have a port of a gigabit or more. Where a crowd has a slower one, each viewer counts for as many more.
// One that has lately jammed the relay is large, whatever its number.
func (g *Gate) Crowd() uint64 {
	const assumedPort, jammingCrowd = 1e9, 20_000
	viewers := float64(g.lately())
	if viewers >= crowd && g.egress > 0 {
		viewers *= max(assumedPort/g.egress, 1)
	}
	if g.Tight() {
		viewers = max(viewers, jammingCrowd)
	}
	return uint64(viewers)
}

// Tight reports whether the relay has lately had a queue beyond its device.
func (g *Gate) Tight() bool { return g.tight.Load() }

// Queue is how long that has been, in the last few seconds.
func (g *Gate) Queue() time.Duration { return time.Duration(g.queue.Load()) }

// Queued reports whether it stands just now. The links' packets wait in it too.
func (g *Gate) Queued() bool { return room.Queue(g.state.Load()) >= room.ShortQueue }

// CrowdNews returns the Crowd if it has grown so much that the session should be told, or else 0. A viewer
// who came early, or to a relay that had just started, would otherwise be as hasty as if it were alone.
func (p *Party) CrowdNews() uint64 {
	told, now := p.toldCrowd.Load(), p.gate.Crowd()
	if now < defaultCrowded || 2*now < 3*told && told >= defaultCrowded || !p.toldCrowd.CompareAndSwap(told, now) {
		return 0
	}
	return now
}

// TellCrowd returns the Crowd, for a notice to the session.
func (p *Party) TellCrowd() uint64 {
	now := p.gate.Crowd()
	p.toldCrowd.Store(now)
	return now
}

// ToldOfCrowd reports whether libraries take the audience for one whose relay is worth waiting for.
func (g *Gate) ToldOfCrowd() bool { return g.Crowded() || g.Crowd() >= defaultCrowded }

// lately counts those too who have left in the last minute or so. After a collapse they are still there, and asking.
func (g *Gate) lately() int64 { return max(g.Viewers(), g.peak.Load()) }

// WasLate reports whether groups have been late within the last period. One goroutine should call it at each tick of the site.
func (g *Gate) WasLate() bool {
	const period = 2 * time.Second
	const forgetting = int64(time.Minute / site.TickEvery)
	if peak := g.lately(); peak >= crowd {
		g.peak.Store(peak - 1 - peak/forgetting)
	} else {
		g.peak.Store(0)
	}
	lag := g.sends.Lag()
	g.Meter.Locked(func(r *room.Room, now time.Time) {
		if g.door.shut.Load() || g.door.backlogged.Load() || r.Late(lag) || r.Struggles(now) {
			g.lateAt = now
		}
	})
	return time.Since(g.lateAt) < period
}

// StayAdvice is the code in a sign of life. CodeOverloaded tells a library that the site has no room for it elsewhere.
func (p *Party) StayAdvice() lite.Code {
	if p.Parks && p.gate.siteFull(true) || p.Guarded.Load() && p.gate.siteMoves() {
		return lite.CodeOverloaded
	}
	return 0
}

// siteMoves reports whether a silent neighbour's crowd is arriving, and so makes every relay of the site late alike.
func (g *Gate) siteMoves() bool {
	const lasts = 5 * time.Second
	at := g.alarmedAt.Load()
	return at != nil && time.Since(*at) < lasts
}

// Grace is the most by which the viewer's group may be late before it asks its successor, or 0 if it has none.
// Each question costs the site as much as several groups, so a crowd that asked together would make itself later still.
func (p *Party) Grace() time.Duration {
	const each = 40 * time.Microsecond
	if !p.Guarded.Load() {
		return 0
	}
	return time.Duration(p.gate.Crowd()) * each
}

// SetShortage says whom the relay's neighbours have no room for.
func (g *Gate) SetShortage(s site.Shortage) {
	g.shortage.Store(int32(s))
	g.Meter.ForSend(func(r *room.Room, _ time.Time) { r.SetSiteFull(g.siteFull(true)) })
}

// siteFull reports whether a crowd would try this relay's neighbours in vain.
func (g *Gate) siteFull(mover bool) bool {
	shortage := site.Shortage(g.shortage.Load())
	return g.lately() >= crowd && (shortage == site.OfAll || shortage == site.OfNewcomers && !mover)
}
