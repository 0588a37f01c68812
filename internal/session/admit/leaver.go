package admit

import (
	"context"
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/format/lite"
)

// asLeaver describes the viewer's move to another relay. A stock viewer has nowhere to go.
func (p *Party) asLeaver() room.Leaver {
	l := room.Leaver{Handshake: joinCost, Public: p.Near}
	if p.Others != nil {
		l.Listed, l.Public, l.Stranded = p.Others.Listed, p.Others.Public, p.Stranded
	}
	if p.Session.Kind().OverQUIC() {
		l.Handshake += quicJoinCost
	}
	return l
}

// countLeaver follows the session's first seat, under the same lock.
func (p *Party) countLeaver(r *room.Room) {
	r.AddLeaver(&p.leaver)
	context.AfterFunc(p.Session.Context(), func() {
		p.gate.Meter.Locked(func(r *room.Room, _ time.Time) { r.RemoveLeaver(&p.leaver) })
	})
}

// NoteStanding takes the viewer's latest word on its move. Only one that has said where it could go has any.
func (p *Party) NoteStanding(s lite.Standing) {
	if p.Others != nil {
		p.gate.Meter.Locked(func(r *room.Room, _ time.Time) { r.SetStanding(&p.leaver, s == lite.Ready, s == lite.Stranded) })
	}
}

// needsSpare reports whether the relay wants this viewer's spare for its move.
func (p *Party) needsSpare() (needs bool) {
	p.gate.Meter.Locked(func(r *room.Room, _ time.Time) { needs = p.Others != nil && r.NeedsSpare(&p.leaver) })
	return needs
}

// SetNeighbours takes the relays of the site.
func (g *Gate) SetNeighbours(near []room.Neighbour) {
	g.Meter.Locked(func(r *room.Room, _ time.Time) { r.SetNeighbours(near) })
}

func (g *Gate) moveUse() (use float64) {
	g.Meter.Locked(func(r *room.Room, _ time.Time) { use = r.MoveUse() })
	return use
}

// ClosedToNewcomers is Busy for a library's newcomer, who also needs room at the relay that it would move to.
// Its hello does not say which that is.
func (g *Gate) ClosedToNewcomers() bool { return g.moveUse() >= 1 || g.Busy(false) }

// ClosedToLoneNewcomers is that for one whose list has no other relay that lives. It may still go to a public neighbour.
func (g *Gate) ClosedToLoneNewcomers() bool {
	var couldMove bool
	g.Meter.Locked(func(r *room.Room, _ time.Time) { couldMove = r.CouldMove(&room.Leaver{Public: true}) })
	return !couldMove || g.Busy(false)
}
