package transport

import (
	"bytes"
	"net"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// quic-go builds a whole connection before it shows a hello, so a refusal there takes 150 µs or more, and a crowd that a full
// relay refuses would take the time of those who are watching. So whoever would be refused at its hello is refused as its first packet is read.

const (
	// restOfHello is how long after a refusal a client's packets are dropped. One that sends more has not heard it.
	restOfHello = 100 * time.Millisecond
	// remembered is how many clients are, at the least. It is more than may wait for a handshake.
	remembered = udpFactor * maxHandshakes
	// openRate is how many first packets a socket's reader opens in a second, in about a fifth of its time.
	// It reads the viewers' acknowledgements too, so the rest of a flood is left to quic-go's queue.
	openRate = 10_000
)

// doorman decides once for each client that begins a connection, by the ID that it has picked.
type doorman struct {
	turnAway func(Purpose) bool // Config.TurnAway
	reason   func(Purpose) string
	parkers  *parkers
	opens    *rate.Limiter
	// When each was refused, or the zero time. One that waits for its turn repeats its first packet, and must keep its place.
	recent, older map[string]time.Time
}

// purposeIn returns the purpose that these pieces of a hello state. The libraries put it in their first packet.
func purposeIn(pieces [][]byte) Purpose {
	return findPurpose(func(token string) bool {
		return slices.ContainsFunc(pieces, func(piece []byte) bool { return listsToken(piece, token) })
	})
}

// listsToken reports whether a piece holds an ALPN token that follows another. A host may have such a name too, but its length takes two bytes.
func listsToken(piece []byte, token string) bool {
	entry := append([]byte{byte(len(token))}, token...)
	for found := true; found; {
		var before []byte
		if before, piece, found = bytes.Cut(piece, entry); found && len(before) > 0 && before[len(before)-1] != 0 {
			return true
		}
	}
	return false
}

// meet reports whether a packet is a refused client's, and returns any answer to it.
func (d *doorman) meet(in *initial, from net.Addr) (refused bool, answer []byte) {
	at, known := d.recent[string(in.destination)]
	if !known {
		at, known = d.older[string(in.destination)]
	}
	if known && (at.IsZero() || time.Since(at) < restOfHello) {
		return !at.IsZero(), nil
	}
	if at = (time.Time{}); !d.opens.Allow() {
		return false, nil
	}
	if pieces := in.helloPieces(); pieces != nil {
		if p := purposeIn(pieces); d.turnAway(p) {
			at, answer = time.Now(), in.refusal(d.reason(p))
		} else if p == Spare {
			d.parkers.add(from)
		}
	}
	if d.recent == nil || len(d.recent) == remembered {
		d.recent, d.older = map[string]time.Time{}, d.recent
	}
	d.recent[string(in.destination)] = at
	return answer != nil, answer
}

// refuseEarly reports whether a packet is of a client that has been refused, and returns any answer to it.
func (s *sentry) refuseEarly(p []byte, from net.Addr) (refused bool, answer []byte) {
	in, ok := parseInitial(p)
	// One that has an ID of ours has been let in.
	if !ok || s.doorman.turnAway == nil || len(in.destination) == idSize && bytes.HasPrefix(in.destination, s.mark[:]) {
		return false, nil
	}
	return s.doorman.meet(&in, from)
}
