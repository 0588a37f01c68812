package viewer

import (
	"errors"
	"slices"
	"strings"

	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/send"
)

// Lineup is a contract.Edge that has one.
type Lineup interface {
	// OwnEntry returns what this relay's line-up says of a channel. It takes no lock.
	OwnEntry(channel string) lineup.Entry
}

func (h *Hub) entry(channel string) lineup.Entry {
	if l, ok := h.edge.(Lineup); ok {
		return l.OwnEntry(channel)
	}
	return lineup.Entry{}
}

// checkBridge refuses a standby's copy of any track that the line-up does not offer to viewers.
func (h *Hub) checkBridge(channel, name string) error {
	avoid, track, ok := media.CutBridge(name)
	if !ok {
		return nil
	}
	track, _, _ = catalog.CutLabel(track)
	switch e := h.entry(channel); {
	case !slices.Contains(e.Bridge, track) || h.edge.IsState(track):
		return errors.New("the line-up does not list this track under bridge")
	case e.RelaysOf(avoid) == nil:
		return errors.New("the line-up does not list the source that this bridge avoids")
	}
	return nil
}

// ReviewBridges ends those that the line-up no longer offers.
func (v *Viewer) ReviewBridges() {
	for _, sub := range v.subscriptions() {
		if v.hub.checkBridge(sub.Track().Channel, sub.Track().Name) != nil {
			sub.Stop(lite.CodeUnauthorized)
		}
	}
}

// offerBridge names the bridge tracks of a subscription's channel, to a viewer who has stated its buffer.
func (v *Viewer) offerBridge(sub *send.Subscription) {
	if v.Buffer == 0 {
		return
	}
	if tracks := v.hub.entry(sub.Track().Channel).Bridge; len(tracks) > 0 {
		v.notices.Tell(&lite.Notice{Kind: lite.NoticeBridge, Path: sub.Path(), Track: sub.Track().Name, Text: strings.Join(tracks, "\n")})
	}
}
