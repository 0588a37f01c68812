package server

import (
	"net/netip"
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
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
