package transport

import (
	"slices"
	"time"
)

// Purpose is why a client connects. It travels in the TLS hello, as one more ALPN
// token that no server selects, so a relay knows it before any key exchange.
// Nothing proves it, so it only picks a queue and grants nothing.
type Purpose uint8

// The purposes.
const (
	Unstated Purpose = iota // a stock client, which may be a source
	Join                    // a viewer that has no relay yet
	Move                    // a viewer that is leaving another relay
	Publish                 // a source
)

// terms are how a relay treats each purpose. Places and files are counted over
// all of them, so the last of each are left for those who matter most.
var terms = [...]struct {
	token    string
	patience time.Duration // the longest wait at the Door
	places   int64         // how many may be waiting there
	files    float64       // the share of the open files that may be in use
}{
	Join:     {"hitless-join", 2 * time.Second, 2048, 0.95},
	Move:     {"hitless-move", 2 * time.Second, 3072, 0.95},
	Unstated: {"", 4 * time.Second, 3328, 0.96}, // stock QUIC clients give up after 5 s
	Publish:  {"hitless-publish", 4 * time.Second, 3584, 0.98},
}

func (p Purpose) watches() bool { return p == Join || p == Move }

// offer returns the ALPN tokens for a client that speaks protocols.
func (p Purpose) offer(protocols ...string) []string {
	if p == Unstated {
		return protocols
	}
	return append(slices.Clip(protocols), terms[p].token)
}

func purposeOf(offered []string) Purpose {
	for p := Join; p <= Publish; p++ {
		if slices.Contains(offered, terms[p].token) {
			return p
		}
	}
	return Unstated
}
