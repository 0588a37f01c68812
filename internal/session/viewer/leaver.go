package viewer

import (
	"context"
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/format/lite"
)

// asLeaver describes the viewer's move to another relay. A stock viewer has nowhere to go.
func (v *Viewer) asLeaver() room.Leaver {
	l := room.Leaver{Handshake: joinCost, Public: v.Near}
	if v.Others != nil {
		l.Listed, l.Public, l.Stranded = v.Others.Listed, v.Others.Public, v.Stranded
	}
	if isQUIC(v.Session.Kind()) {
		l.Handshake += quicJoinCost
	}
	return l
}

// countLeaver follows the session's first seat, under the same lock.
func (v *Viewer) countLeaver(r *room.Room) {
	r.AddLeaver(&v.leaver)
	context.AfterFunc(v.Session.Context(), func() {
		v.hub.meter.locked(func(r *room.Room, _ time.Time) { r.RemoveLeaver(&v.leaver) })
	})
}

// noteStanding takes the viewer's latest word on its move. Only one that has said where it could go has any.
func (v *Viewer) noteStanding(s lite.Standing) {
	if v.Others != nil {
		v.hub.meter.locked(func(r *room.Room, _ time.Time) { r.SetStanding(&v.leaver, s == lite.Ready, s == lite.Stranded) })
	}
}

// needsSpare reports whether the relay wants this viewer's spare for its move.
func (v *Viewer) needsSpare() (needs bool) {
	v.hub.meter.locked(func(r *room.Room, _ time.Time) {
		if v.Others != nil {
			needs = r.NeedsSpare(&v.leaver)
		} else {
			needs = r.MayNeedSpare(&v.leaver)
		}
	})
	return needs
}

// SetNeighbours takes the relays of the site.
func (h *Hub) SetNeighbours(near []room.Neighbour) {
	h.meter.locked(func(r *room.Room, _ time.Time) { r.SetNeighbours(near) })
}

func (h *Hub) moveUse() (use float64) {
	h.meter.locked(func(r *room.Room, _ time.Time) { use = r.MoveUse() })
	return use
}

// ClosedToNewcomers is Busy for a library's newcomer, who also needs room at the relay that it would move to.
// Its hello does not say which that is.
func (h *Hub) ClosedToNewcomers() bool { return h.moveUse() >= 1 || h.Busy(false) }

// ClosedToLoneNewcomers is that for one whose list has no other relay that lives. It may still go to a public neighbour.
func (h *Hub) ClosedToLoneNewcomers() bool {
	var couldMove bool
	h.meter.locked(func(r *room.Room, _ time.Time) { couldMove = r.CouldMove(&room.Leaver{Public: true}) })
	return !couldMove || h.Busy(false)
}
