package server

import (
	"net/netip"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/transport/quic/packet"
	"github.com/hitless/hitless/internal/transport/quic/state"
	"github.com/hitless/hitless/internal/transport/socket"
)

func TestForgedAddressesCannotKeepOthersOut(t *testing.T) {
	knownbug.Always(t, "an honest client got timeout")
	withRig(t, 0, func(t *testing.T, r *rig) {
		r.beforeDelivery = func() {
			forged := stranger.Addr()
			for _, limit := range []*fairLimit{r.door.opens, r.door.provenOpens, r.door.answers} {
				for ; limit.common.Tokens() >= 1 || limit.reserve.Tokens() >= 1; forged = forged.Next() {
					limit.allow(r.now(), netip.AddrPortFrom(forged, 1))
				}
			}
		}
		if _, err := r.dial("test"); err != nil {
			t.Errorf("an honest client got %v", err)
		}
	})
}

// A client takes only one Retry (RFC 9000, section 8.1.2).
func TestAnExpiredTokenDoesNotDrawASecondRetry(t *testing.T) {
	knownbug.Always(t, "it was sent another Retry")
	withRig(t, -1, func(t *testing.T, r *rig) {
		id := []byte("retry-id")
		token := r.door.tokens.issue(r.now(), &state.Arrival{From: state.Route{Remote: stranger}, Destination: packet.IDOf(id), BeforeRetry: packet.IDOf([]byte("first-id"))})
		time.Sleep(2 * tokenLife)
		answer := r.meetStranger(&packet.Header{Type: packet.Initial, Destination: id, Token: token}, &socket.Datagram{Bytes: make([]byte, packet.MinSize), Remote: stranger})
		if len(answer) > 0 && answer[0] >= 0xf0 {
			t.Error("it was sent another Retry")
		}
	})
}
