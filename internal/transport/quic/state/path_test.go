package state

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/transport/quic/packet"
)

// RFC 9000, section 8.2.1.
func TestAConnectionDoesNotStayOnAPathThatCarriesOnlySmallPackets(t *testing.T) {
	c := connect(t)
	c.from, c.carries = elsewhere, func(size int, _ *packet.ECN) bool { return size < packet.MinSize }
	c.send(frame(packet.Ping))
	c.answerChallenges()
	if c.wait(5 * time.Second); c.conn.Err() == nil && c.conn.Route() == elsewhere {
		t.Errorf("it has settled on a path that was never proven for %d bytes", packet.MinSize)
	}
}

// RFC 9000, section 21.5.6.
func TestARemoteClientCannotMoveToLoopback(t *testing.T) {
	c := connect(t)
	c.from = Route{Remote: netip.MustParseAddrPort("127.0.0.1:1")}
	if c.send(frame(packet.Ping)); c.took[c.from] > 0 {
		t.Errorf("%d bytes were addressed to loopback", c.took[c.from])
	}
}

func TestAClientAtANewAddressIsAcknowledgedThereBeforeItAnswers(t *testing.T) {
	c := connect(t)
	c.from = elsewhere
	c.send(frame(packet.Ping), make([]byte, 1000))
	if !slices.ContainsFunc(c.heard, func(f heard) bool { return f.at == elsewhere && len(f.Acked) > 0 }) {
		t.Error("no acknowledgement came to the new address, so a client whose window is full cannot answer the challenge")
	}
}
