package send

import (
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/admit"
	"github.com/hitless/hitless/internal/session/fanout"
)

// Wishes are what a session says of how it wants to be served.
type Wishes struct {
	Stream  bool // it wants frames as they come
	Ahead   bool // it keeps a group to itself until that ends, so the bytes may go ahead
	Holds   bool // see cursor.Contract
	Rejoins bool // it is no mover, but has had a state track's group at another relay
	// Buffer, unless 0, is how long it keeps early frames before it shows them.
	Buffer time.Duration
	// Waited is how long it had wanted a track, without a group of it, when it dialled.
	Waited time.Duration
}

// Peer is what the subscriptions of one session share.
type Peer struct {
	*admit.Party
	Wishes
	Guesser fanout.Guesser

	sender   *Sender
	tcp      tcpSession // nil on QUIC
	rank     uint64
	linePace atomic.Uint64 // the bits of the cursor.Pace of a stock viewer's last large group
	waits    waits
}

// NewPeer returns the Peer for a session.
func (s *Sender) NewPeer(party *admit.Party, wishes Wishes) *Peer {
	tcp, _ := party.Session.(tcpSession)
	return &Peer{Party: party, Wishes: wishes, sender: s, tcp: tcp, rank: s.ranks.Add(1)}
}

// A Request is one subscription as its protocol has it.
type Request interface {
	// AppendHeader appends what begins a group's stream.
	AppendHeader(b []byte, seq media.Seq) []byte
	// Encode returns frames as the viewer wants them.
	Encode(frames []media.Frame) []media.Frame
	// Reply tells the viewer where its groups start or end, or which it will not get.
	Reply(lite.Reply) error
	// Finish tells the viewer that there will be no more groups.
	Finish()
	// Reset ends the request with an error, unless it is finished.
	Reset(lite.Code)
	// Lacks comes before a viewer is told that a track is unavailable, and should get it to ask again when that returns.
	Lacks(fanout.Hold)
	// Renew gets a viewer to ask again at once, after it alone was told that.
	Renew(channel string)
	// Waited says that the relay has kept the request waiting, which has paced it enough.
	Waited()
	// Done is the last call.
	Done(lite.Code)
}
