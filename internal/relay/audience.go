package relay

import (
	"net/http"

	"github.com/hitless/hitless/internal/core/status"
)

// Audiences counts each channel's viewers.
func (r *Relay) Audiences() map[string]status.Audience {
	all := map[string]status.Audience{}
	for channel, sessions := range r.hub.Audiences() {
		all[channel] = status.Audience{MoQ: sessions}
	}
	for channel, players := range r.hls.Viewers() {
		all[channel] = status.Audience{MoQ: all[channel].MoQ, HLS: players}
	}
	for channel, freezes := range r.hls.Stalls() {
		a := all[channel]
		a.Freezes = freezes
		all[channel] = a
	}
	return all
}

// HLS returns the handler of /hls/.
func (r *Relay) HLS() http.Handler { return r.hls }
