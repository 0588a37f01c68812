package state

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestABurstOfForgedPacketsIsNotAllDecrypted(t *testing.T) {
	knownbug.Always(t, "all 10000 were decrypted")
	const burst = 10_000
	c := connect(t)
	forged := c.datagram(Application, streamFrame(2, 0, 100, 0))
	forged[len(forged)-1] ^= 1
	c.from = elsewhere
	for range burst {
		c.deliver(forged)
	}
	if c.conn.keys.forgeries == burst {
		t.Errorf("all %d were decrypted", burst)
	}
}
