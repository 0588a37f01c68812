package wire

import "time"

// The messages in this file run the link itself. A relay's core never sees them.

// MaxLanes is the most connections in a link, the control connection included.
const MaxLanes = 17

// Hello is the first message on each connection of a link, and the answer on
// the control connection. Its layout is the same in every version, and bytes
// after its last field are ignored, so any two builds can tell each other why
// they don't match.
type Hello struct {
	Oldest, Newest uint64 // the versions that the sender speaks
	Process        uint64 // random, and new each time a relay starts
	Link           uint64 // random, from the dialler; ties a link's connections together
	Lane, Lanes    int    // which connection this is, of how many; 0 is control
	Clock          time.Duration
}

// Terms is what one end's configuration says about the link.
type Terms struct {
	Named bool // the sender lists the receiver as a peer,
	Cost  uint32
}

// Heartbeat is sent on the control connection ten times a second.
type Heartbeat struct {
	Clock time.Duration // the sender's clock; whole µs
	// Transit echoes the receiver's clock: the least that the sender's clock has
	// been ahead of it when a reading arrived.
	Transit time.Duration
	Deaf    bool // the sender has stopped hearing the receiver
	Wide    bool // the sender has begun to use the wide lanes, and keeps them from falling silent
}

// Idle is sent on a media connection that has nothing else to carry.
type Idle struct {
	Padding int // bytes, up to MaxPiece
}

// Fence keeps a feed's messages in order when it moves from the thin lane to a
// wide one. What follows it waits for the first Count feed messages of the thin lane.
type Fence struct{ Count uint64 }

// Probe ends a write on a media lane, and asks for a Receipt.
type Probe struct {
	Due time.Time // when it was written
}

// Receipt answers a lane's oldest Probe that has no answer yet.
type Receipt struct {
	Lane int
	Wait time.Duration // how much longer than a heartbeat it took to come; whole µs
}

// Site is a relay's report on itself and the relays near it, which package site encodes.
type Site struct{ Data []byte }

// Certificate proves that the sender holds a certificate, which may be newer than its handshake's.
type Certificate struct{ Proof []byte }

// Reason says why a link is refused or closed.
type Reason uint8

// The reasons in a Goodbye.
const (
	Failed    Reason = iota // see the text
	Leaving                 // the sender is stopping, or neither end lists the other
	Duplicate               // the two relays have a link already
	NameTaken               // another live relay has the receiver's name
	Mismatch                // no version in common
)

// MaxGoodbye is the most bytes in a Goodbye's text.
const MaxGoodbye = 512

// Goodbye is the last message on a control connection.
type Goodbye struct {
	Reason Reason
	Text   string
}

// Large announces a frame that follows in Pieces, so that other messages can
// pass between them. It cancels an unfinished one. A Reader yields only the
// finished Frame.
type Large struct {
	ID   FeedID
	Tag  Tag
	Size int
}

// Piece is the next part of the frame that Large announced.
type Piece struct{ Data []byte }

// MaxPiece is the most bytes in a Piece.
const MaxPiece = 64 << 10

func (Hello) message()       {}
func (Terms) message()       {}
func (Heartbeat) message()   {}
func (Idle) message()        {}
func (Fence) message()       {}
func (Probe) message()       {}
func (Receipt) message()     {}
func (Certificate) message() {}
func (Site) message()        {}
func (Goodbye) message()     {}
func (Large) message()       {}
func (Piece) message()       {}
