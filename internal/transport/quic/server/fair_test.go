package server

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

// Other systems than Linux give a socket of both families such addresses, whose first 96 bits are all the same.
func TestAddressesOfIPv4WithinIPv6AreToldApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := newFairLimit(opensPerLoop)
		for limit.allow(time.Second, netip.MustParseAddrPort("[::ffff:192.0.2.1]:1")) {
			continue
		}
		if !limit.allow(time.Second, netip.MustParseAddrPort("[::ffff:198.51.100.1]:1")) {
			t.Error("one address's flood keeps another out")
		}
	})
}
