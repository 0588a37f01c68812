package transport

import (
	"net"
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
	Player                  // a stock client, from an address that is being served HTTP
	Spare                   // a viewer of another relay, who parks a connection here
	Peer                    // it names the mesh's protocol
	Link                    // and has the mesh's password, so no flood of strangers is ahead of it
)

// policies are how a relay treats each purpose. Waiting clients and files are counted over
// all of them, so the last of each are left for those who matter most.
var policies = [...]struct {
	name       string
	patience   time.Duration // the longest wait in the HandshakeQueue
	smoothing  int           // the turns over which that wait is predicted; a newcomer's span a burst of sends, which slows them for a moment
	maxWaiting int64         // how many may be waiting there
	files      float64       // the share of the open files that may be in use
}{
	Spare:    {"spare", 3 * time.Second, 512, 1536, spareShare},
	Join:     {"join", 2 * time.Second, 512, 2048, 0.95},
	Move:     {"move", 2 * time.Second, 64, 3072, 0.975},
	Unstated: {"", 4 * time.Second, 64, 3328, 0.98}, // stock QUIC clients give up after 5 s
	Publish:  {"publish", 4 * time.Second, 64, 3584, 0.985},
	Player:   {"player", 9 * time.Second, 64, 3456, 0.98}, // hls.js stops at a refusal
	Peer:     {"peer", 4 * time.Second, 64, 3328, 1},
	Link:     {"link", 4 * time.Second, 64, maxHandshakes, 1},
}

const (
	// spareShare is how much of a relay's open files may be in use for it to keep spares on TCP.
	spareShare = 0.9
	// invitingMargin is how far short of its share a relay stops inviting clients, since its neighbours hear of that late.
	invitingMargin = 0.03
)

// FileUse returns the share that so many connections on TCP take of a purpose's part of so many files. At 1, a relay should invite no more.
func FileUse(conns, files int, p Purpose) float64 {
	return float64(conns) / ((policies[p].files - invitingMargin) * float64(files))
}

// ShortOfSpareFiles reports whether conn came when the open files that spares may use were all taken.
func ShortOfSpareFiles(conn net.Conn) bool { return shortOfFiles(conn, spareShare) }

// HasASourcesFile reports whether a session came when the open files that viewers may use were all taken.
// A hello may name any purpose, or none, so only a token tells who may keep such a file.
func HasASourcesFile(s Session) bool {
	tcp, ok := s.(interface{ Socket() net.Conn })
	return ok && isASourcesFile(tcp.Socket())
}

func isASourcesFile(conn net.Conn) bool { return shortOfFiles(conn, policies[Move].files) }

// String returns the purpose as a session's URL names it.
func (p Purpose) String() string { return policies[p].name }

func (p Purpose) token() string { return "hitless-" + policies[p].name }

func (p Purpose) watches() bool { return p == Join || p == Move || p == Spare }

// isClient reports whether a refusal leaves a viewer or a source without this relay.
func (p Purpose) isClient() bool { return p < Spare }

// offer returns the ALPN tokens for a client that speaks protocols.
func (p Purpose) offer(protocols ...string) []string {
	if p == Unstated {
		return protocols
	}
	return append(slices.Clip(protocols), p.token())
}

func purposeOf(offered []string) Purpose {
	return findPurpose(func(token string) bool { return slices.Contains(offered, token) })
}

func findPurpose(offers func(token string) bool) Purpose {
	for p := Spare; p > Unstated; p-- {
		if offers(p.token()) {
			return p
		}
	}
	return Unstated
}
