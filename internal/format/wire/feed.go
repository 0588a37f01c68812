// Package wire defines the messages that relays exchange, and their encoding.
//
// Times are on the local monotonic clock. A link converts them on the way, so
// that they include the time spent in transit.
//
// # Encoding
//
// A message is a kind byte below 0x80, the length of its body, and the body. layout.go has
// the kinds, and each message's fields in order. Numbers are unsigned LEB128, and times and
// durations are zigzag-coded. Flags share a byte, from its lowest bit. A string is a length and its bytes.
//
// A frame is 0x80 plus the low 6 bits of its feed's ID, the other bits as a number, a tag byte,
// and the frame as moq-lite-05 codes it. A Packer shortens small frames further.
package wire

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// MaxHops is the most relays in a hop list.
const MaxHops = 32

// Message is anything that one relay sends another. Messages are passed as
// values and are not changed once sent.
type Message interface{ message() }

// FeedID names a feed on one link. The requester picks it, and doesn't use it
// again while the link lives.
type FeedID uint64

// Life tells one connection of a source from its others. It is never 0.
type Life uint64

// Subscribe opens a feed. It travels upstream, on the control connection.
type Subscribe struct {
	ID                     FeedID
	Channel, Source, Track string
	Hops                   []string // from the receiver to the ingress, both included
	Want                   Want
}

// Update changes what a feed asks for. It travels like Subscribe.
type Update struct {
	ID   FeedID
	Want Want
}

// Unsubscribe closes a feed. It travels like Subscribe.
type Unsubscribe struct{ ID FeedID }

// Want is what a requester needs from a feed.
type Want struct {
	Carry bool          // frames too, not only progress
	Keep  time.Duration // the oldest group worth holding or sending, or 0 for the latest at any age; whole ms
	Lag   time.Duration // how far the requester sees this source behind another, 0 if it can't tell; whole ms
	Stray bool          // the requester sees that this source's numbers are not the channel's
	From  media.Seq     // first group to carry
	Skip  int           // frames of group From that the requester has already,
	Life  Life          // and the life that they came from

	// Measured says that this source and its one partner have been seen to keep time side by side, so the last Lag is all that it trails by.
	Measured bool
	// Forgoes raises From, which otherwise only falls while a feed carries. What waits of earlier groups is dropped.
	Forgoes bool
	// Spare asks for the frames as a second copy: each link sends them only while it has no primary frame waiting.
	Spare bool
	// Behind names a link that an edge has found too slow for the feed, with no way round. The ingress tells the source.
	Behind string

	Timed bool          // send Marks with the frames
	Need  time.Duration // the shortest budget among the viewers, if that is less than Keep, or else 0; whole ms
	// Margin is how long before the budget's end, counted from Begin.Born, an edge must have a group whole; whole ms.
	Margin time.Duration
	Omit   Range // groups that would cross this link too late
}

// NoLag is the Lag of a source that is seen to be behind no other.
const NoLag = time.Millisecond

// State is the condition of a feed's source, or of the path to it.
type State uint8

// The states of a feed.
const (
	Waiting State = iota // nothing is known yet
	Live                 // the source is connected and has begun a group
	Away                 // the source is not connected, or refuses the track
	Ended                // the source finished the track cleanly
	Broken               // a link on the path is down
)

// Report is a feed's progress.
type Report struct {
	State State
	Doubt bool // a link on the path has gone quiet
	Life  Life // 0 until a group has begun; the rest is then unset
	// Info has the period, in whole µs. A declared one is reported before the first group.
	media.Info
	Head  media.Seq     // the highest group begun
	Whole bool          // whether Head is finished
	Born  time.Time     // Head's first frame, by this source's own timestamps
	Gap   time.Duration // the longest wait between its frames that is usual, 0 if unknown; whole ms
	Lag   time.Duration // how far the ingress has been told that it trails another source; whole ms
	Stray bool          // the ingress has been told that its numbers are not the channel's
	// Measured says that the ingress has lately been told Want.Measured. Lag and Slip are then the partner's whole lead.
	Measured bool
	// Leeway is the most that Born can be late by, if the source was seen to count afresh, or else 0.
	// The new count began no earlier than the old one stopped. Whole ms.
	Leeway time.Duration
	// Slip is how much later this source's dates have become, since it fell behind and was called live again. Whole ms.
	Slip time.Duration
	// Cover is how long before Born the time that Head covers began, or 0 if that is not known. Whole µs.
	Cover time.Duration
	// Backlog is known only while the feed is Timed.
	Backlog Backlog
	// Silent is for state tracks: the source's media has stopped, so it may have missed a change.
	// On a media track that has Ended, it says that the source has finished only this one.
	Silent bool
	// Paired says that the source knows of a partner, which no running relay may have heard of.
	Paired bool
	// Awaited says that the subscription's first group was new when it came. It is left out once the track is steady.
	Awaited bool
	// Unheard says that all the source has sent came with the subscription, and is of unknown age: it may have stalled long ago.
	Unheard bool
	// Established says that the source kept real-time pace for 20 s in which edges watched it and none saw it late, and has kept pace since.
	Established bool
	// Rests says that the track may have nothing to say, and that the source's other media flows.
	Rests bool
	// Ended is the length of the latest group that the source has finished. Not on state tracks.
	Ended Length
	// Feed is when Head begins on the clock of the source's feed.
	Feed FeedTime
	// Beat is that of the source's media. Only on tracks of events and state.
	Beat Beat
	// AsOf is the last time at which the source is known to have had no change after Head. Only on state other than catalogs.
	AsOf time.Time
	// Process is that of a state track's source, in this Life; see media.Revision.
	Process uint64
	// Held is how long after Head's first frame lies the latest that the source has made, and held back. Whole ms.
	Held time.Duration
	// Opening says that Head is the first or second group of this Life.
	Opening bool
	// Lossy says that a link on the path keeps losing packets. Not in version 7.
	Lossy bool
}

// Length is how much a source sent of one group. The zero value is none.
type Length struct {
	Seq    media.Seq
	Frames int           // less those that its publisher doubts; see fmp4.WithDoubt
	Reach  time.Duration // from its first frame to its last; whole ms
}

// FeedTime is an fmp4.FeedTime in whole ms, if the source states one.
type FeedTime struct {
	Stated    bool
	At, Shift time.Duration
	// OwnClock: its encoder shares no clock with its partner's, however near their times are.
	OwnClock bool
}

// SilentAfter is the least time without a frame for which a source is reported Silent.
const SilentAfter = time.Second

// The messages below travel downstream, on a media connection, and keep their
// order within a feed.

// Progress carries a Report, to feeds that watch and feeds that carry.
type Progress struct {
	ID FeedID
	Report
}

// Begin opens a group, whose next Frame has index Skip.
type Begin struct {
	ID   FeedID
	Seq  media.Seq
	Life Life
	Born time.Time
	Skip int
}

// Tag names an open group within its feed: the low byte of its number.
type Tag uint8

// Frame is the next frame of an open group.
type Frame struct {
	ID   FeedID
	Tag  Tag
	Data media.Frame
}

// End finishes an open group.
type End struct {
	ID     FeedID
	Tag    Tag
	Frames int
	Born   time.Time // final, and no later than Begin's
	Short  bool      // markedly shorter than the source's other groups, or doubted by its publisher
}

// Abort says that an open group will not be finished.
type Abort struct {
	ID  FeedID
	Tag Tag
}

// FeedOf returns the feed of a message that travels downstream, and false for any other.
func FeedOf(m Message) (FeedID, bool) {
	switch m := m.(type) {
	case Frame:
		return m.ID, true
	case Progress:
		return m.ID, true
	case Begin:
		return m.ID, true
	case End:
		return m.ID, true
	case Abort:
		return m.ID, true
	case Mark:
		return m.ID, true
	case ReadMark:
		return m.ID, true
	default:
		return 0, false
	}
}

// Advert carries routing information, which package route encodes. It travels
// on the control connection, in order.
type Advert struct{ Data []byte }

// HeldAdvert is an Advert that the receiver's link has found to be held up, for at least some time. It is never sent.
type HeldAdvert struct {
	Advert
	For time.Duration
}

// MaxAdvert is the most bytes in an Advert.
const MaxAdvert = 1 << 20

func (Subscribe) message()   {}
func (Update) message()      {}
func (Unsubscribe) message() {}
func (Progress) message()    {}
func (Begin) message()       {}
func (Frame) message()       {}
func (End) message()         {}
func (Abort) message()       {}
func (Advert) message()      {}
