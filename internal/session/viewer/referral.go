package viewer

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/site"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
)

const (
	// referEvery spaces a session's referrals.
	referEvery = time.Second
	// shedEvery spaces the requests to move that one viewer gets, since it may ignore them.
	shedEvery = 30 * time.Second
	// maxPopular bounds the tracks that neighbours fetch when this relay falls silent.
	maxPopular = 200
	// warmFor outlasts the group in which a silent relay's viewers notice and arrive.
	warmFor = 3 * time.Second
)

// refer names the relay's neighbours to a viewer that wants them, with each reading of the clock.
// Its calls must not overlap.
func (v *Viewer) refer() {
	now, first := time.Now(), v.referred.IsZero()
	if !v.Near || !v.notices.Taken() || v.hub.refer == nil || !first && now.Sub(v.referred) < referEvery {
		return
	}
	if v.referred = now; !first && v.Spare && !v.peer.Admitted() {
		return // it has a relay to ask
	}
	if referral, ok := v.hub.refer(first && !v.Mover); ok {
		v.tell(referral)
	}
}

// referAlone is refer outside an answer.
func (v *Viewer) referAlone() {
	v.answering.Lock()
	defer v.answering.Unlock()
	v.refer()
}

func (v *Viewer) tell(referral lite.Referral) {
	v.notices.Tell(&lite.Notice{Kind: lite.NoticeNear, Text: referral.String()})
}

// tellWithinTick spreads the handshakes that one tick asks for. It never blocks.
func (v *Viewer) tellWithinTick(referral lite.Referral) {
	time.AfterFunc(rand.N(site.TickEvery), func() { v.tell(referral) })
}

// Shed asks the viewer to move as referral says, and reports false if it is not one to ask. It never blocks.
func (v *Viewer) Shed(referral lite.Referral) bool {
	now := time.Since(v.hub.started)
	if !v.Near || !v.peer.Admitted() || !v.LeavesSilence() || v.draining.Load() || now < v.sheddable {
		return false
	}
	v.sheddable = now + shedEvery
	v.tellWithinTick(referral)
	return true
}

// Popular returns the most watched tracks of a crowded relay, most first. Neighbours
// can fetch a smaller audience's as it arrives.
func (h *Hub) Popular() []site.Track {
	if !h.Crowded() {
		return nil
	}
	var tracks []site.Track
	h.Tracks.Each(func(t *fanout.Track, viewers int) {
		if v := t.Look(); v.Proven() { // any other name is only a viewer's word
			tracks = append(tracks, site.Track{Channel: t.Key.Channel, Name: t.Key.Name, Viewers: viewers})
		}
	})
	slices.SortFunc(tracks, func(a, b site.Track) int { return cmp.Compare(b.Viewers, a.Viewers) })
	return tracks[:min(len(tracks), maxPopular)]
}

// Expect prepares for the viewers of a neighbour that has fallen silent: it warns those
// that keep a spare here, and starts fetching their tracks.
func (h *Hub) Expect(neighbour site.Member) {
	if h.successors.lose(neighbour); h.sender.JustWoke() || h.Queued() { // it is this relay that has heard nothing
		return
	}
	if h.WarnSpares(neighbour.Name); h.Busy(true) {
		return
	}
	for _, t := range neighbour.Tracks {
		if held, err := h.Tracks.Acquire(nil, t.Channel, t.Name, media.DefaultBudget); err == nil {
			held.ResumeAt(0) // they may need any group that is fresh
			time.AfterFunc(warmFor, held.Release)
		}
	}
}
