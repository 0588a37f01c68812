package state

import (
	"time"

	"github.com/hitless/hitless/internal/transport/quic/packet"
)

// These are the strictest of the three ciphers' limits (RFC 9001, section 6.6), and how early the server updates its keys.
const (
	maxSealed, maxForgeries = 1 << 23, 1 << 36
	updateAfter             = maxSealed / 8
)

// keyPhases is the state of key updates (RFC 9001, section 6). The keys in use are in the space.
type keyPhases struct {
	openPhase, sealPhase byte
	// next is made beforehand, so that the time to reject a packet does not tell its phase.
	previous, next *packet.Keys
	previousUntil  time.Duration
	// The first numbers under the keys in use.
	firstOpened, firstSealed int64
	// unanswered: no acknowledgement has been sent under the keys of the client's last update.
	unanswered bool
	forgeries  int64

	ticket outgoing // what TLS sends after the handshake
}

// openShort decrypts a packet with the keys of its phase, and follows the client to the next.
func (c *Conn) openShort(now time.Duration, u *packet.Unmasked) ([]byte, bool) {
	k := &c.keys
	if k.previous != nil && now > k.previousUntil {
		k.previous = nil
	}
	switch {
	case u.Phase() == k.openPhase:
		return c.app.open.Open(u)
	case u.Number < k.firstOpened && k.previous != nil:
		return k.previous.Open(u)
	}
	frames, ok := k.next.Open(u)
	if !ok {
		return nil, false
	}
	theirs := k.sealPhase == k.openPhase
	if u.Number < c.app.expected() || theirs && k.unanswered {
		c.Close(now, fault(keyUpdateError, "keys were updated out of turn"))
		return nil, false
	}
	k.previous, c.app.open, k.next = c.app.open, k.next, k.next.Next()
	k.openPhase, k.firstOpened, k.previousUntil = u.Phase(), u.Number, now+3*c.probeTimeout()
	if k.unanswered = theirs; theirs {
		c.updateSealKeys()
	}
	return frames, true
}

func (c *Conn) updateSealKeys() {
	c.app.seal, c.keys.firstSealed = c.app.seal.Next(), c.app.next
	c.keys.sealPhase ^= packet.PhaseBit
}

// renewKeys updates keys that have sealed many packets, once the client has shown that it has them.
func (c *Conn) renewKeys(now time.Duration) {
	switch k := &c.keys; {
	case c.app.next-k.firstSealed < updateAfter:
	case k.sealPhase == k.openPhase && c.app.acked >= k.firstSealed:
		c.updateSealKeys()
	case c.app.next-k.firstSealed > maxSealed/2:
		c.Close(now, fault(aeadLimitReached, "the keys could not be updated"))
	}
}
