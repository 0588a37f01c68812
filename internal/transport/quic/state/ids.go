package state

import (
	"crypto/subtle"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/transport/quic/packet"
)

const (
	// ownIDs is how many connection IDs a client is given. It needs a fresh one for each address that it moves to.
	ownIDs = 3
	// maxPeerIDs is how many of the client's are kept, and maxRetiring how many more may wait to be given back.
	maxPeerIDs, maxRetiring = 4, 16
)

// identifiers are the connection IDs of both sides (RFC 9000, section 5.1). Those of the client's that are in use are in their paths.
type identifiers struct {
	own     []ownID
	issued  int64
	renewed int64 // the client is to retire those below it

	unused   []peerID
	seen     coverage // of sequence numbers, less one
	floor    int64    // those below it are to be retired
	retiring []retiringID
}

type ownID struct {
	sequence int64
	id       [IDSize]byte
	due      bool
}

type peerID struct {
	sequence int64
	id       packet.ID
	token    packet.ResetToken // the first has none
}

type retiringID struct {
	sequence int64
	due      bool
}

// ResetToken returns what a stateless reset of the client's would end with. It is zero if the client can send none.
func (c *Conn) ResetToken() packet.ResetToken {
	if c.end != nil {
		return packet.ResetToken{}
	}
	return c.path.id.token
}

// ReceiveReset takes the end of a datagram that belongs to no connection.
func (c *Conn) ReceiveReset(now time.Duration, token packet.ResetToken) {
	if id := &c.path.id; id.sequence > 0 && subtle.ConstantTimeCompare(token[:], id.token[:]) == 1 {
		c.Close(now, &Error{Remote: true, Reason: "stateless reset"})
	}
}

// allowReset leaves the client's first ID, which has no token, so that a client that has lost the connection can say so.
func (c *Conn) allowReset() {
	if c.path.id.sequence == 0 && len(c.ids.unused) > 0 && len(c.others) == 0 {
		c.path.id = c.freshID()
		c.retire(0)
	}
}

// RenewIDs has the client change to new IDs, for when the host's reset tokens have changed.
func (c *Conn) RenewIDs() {
	if c.ids.renewed = c.ids.issued; c.app.seal != nil && c.end == nil {
		c.due |= idsDue
		c.issueIDs()
	}
}

func (c *Conn) issueID() *ownID {
	c.ids.own = append(c.ids.own, ownID{c.ids.issued, c.host.NewID(), true})
	c.ids.issued++
	return &c.ids.own[len(c.ids.own)-1]
}

// issueIDs gives the client all that it may have. While it has one to spare, they wait for a packet that is going anyway.
func (c *Conn) issueIDs() {
	if c.due |= idsWaiting; len(c.ids.own) < 2 || c.ids.own[1].due {
		c.due |= idsDue
	}
	lacks := min(ownIDs, c.peer.IDLimit)
	for _, own := range c.ids.own {
		if own.sequence >= c.ids.renewed {
			lacks--
		}
	}
	for range lacks {
		c.issueID()
	}
}

func (c *Conn) onRetireID(sequence int64, sentTo []byte) *Error {
	i := slices.IndexFunc(c.ids.own, func(id ownID) bool { return id.sequence == sequence })
	if sequence >= c.ids.issued || i >= 0 && c.ids.own[i].id == [IDSize]byte(sentTo) {
		return fault(protocolViolation, "that connection ID cannot be retired")
	}
	if i >= 0 {
		c.host.RetireID(c.ids.own[i].id)
		c.ids.own = slices.Delete(c.ids.own, i, i+1)
		c.issueIDs()
	}
	return nil
}

func (c *Conn) onNewID(f *packet.Frame) *Error {
	ids := &c.ids
	if c.path.id.id == (packet.ID{}) {
		return fault(protocolViolation, "a connection ID from a client that uses none")
	}
	if ids.seen.add(f.Offset-1, f.Offset) > 0 {
		ids.unused = append(ids.unused, peerID{f.Offset, packet.IDOf(f.Data), packet.ResetToken(f.Token)})
		ids.floor = max(ids.floor, f.Floor)
	}
	ids.unused = slices.DeleteFunc(ids.unused, func(id peerID) bool { return c.retireIfOld(id.sequence) })
	if c.retireIfOld(c.path.id.sequence) {
		c.path.id = c.freshID() // the frame that raised the floor has brought one
	}
	for i := range c.others {
		if p := &c.others[i]; c.retireIfOld(p.id.sequence) {
			p.id = c.path.id
		}
	}
	if 1+len(ids.unused) > maxPeerIDs || max(len(ids.retiring), len(ids.seen.beyond)) > maxRetiring {
		return fault(connectionIDLimitError, "too many connection IDs")
	}
	return nil
}

// freshID returns one of the client's IDs that has not been used, or failing that the one in use.
func (c *Conn) freshID() peerID {
	if len(c.ids.unused) == 0 {
		return c.path.id
	}
	id := c.ids.unused[0]
	c.ids.unused = slices.Delete(c.ids.unused, 0, 1)
	return id
}

func (c *Conn) retireIfOld(sequence int64) bool {
	if sequence < c.ids.floor {
		c.retire(sequence)
	}
	return sequence < c.ids.floor
}

func (c *Conn) retire(sequence int64) {
	if !slices.ContainsFunc(c.ids.retiring, func(id retiringID) bool { return id.sequence == sequence }) {
		c.ids.retiring = append(c.ids.retiring, retiringID{sequence, true})
		c.due |= idsDue
	}
}

// appendIDs reports whether there was room for all that is due.
func (c *Conn) appendIDs(d *draft) bool {
	for i := range c.ids.own {
		if own := &c.ids.own[i]; own.due && own.sequence >= c.ids.renewed {
			if d.room() < controlRoom {
				return false
			}
			token := c.host.ResetToken(own.id)
			d.control(packet.NewConnectionID, own.sequence, c.ids.renewed, IDSize)
			d.b, own.due = append(append(d.b, own.id[:]...), token[:]...), false
		}
	}
	for i := range c.ids.retiring {
		if old := &c.ids.retiring[i]; old.due {
			if d.room() < controlRoom {
				return false
			}
			d.control(packet.RetireConnectionID, old.sequence)
			old.due = false
		}
	}
	return true
}

func (c *Conn) onIDFrameLost(r *record) {
	c.due |= idsDue
	for i := range c.ids.own {
		if own := &c.ids.own[i]; r.kind == packet.NewConnectionID && own.sequence == r.stream {
			own.due = true
		}
	}
	for i := range c.ids.retiring {
		if old := &c.ids.retiring[i]; r.kind == packet.RetireConnectionID && old.sequence == r.stream {
			old.due = true
		}
	}
}
