package wire

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Mark goes before a frame of a feed that is Timed. It waits in every queue that the
// frame does, the kernel's and the routers' too, so the receiver sees how long those are.
type Mark struct {
	ID   FeedID
	Tag  Tag
	Due  time.Time // when it was queued; the receiver's link adds the time that heartbeats take
	Size int       // bytes in the group if that is whole, or else in the latest that is; 0 if none
}

func (Mark) message() {}

// ReadMark is a Mark as the receiver's link hands it on. It is never sent.
type ReadMark struct {
	Mark
	Behind time.Duration // how long the connection has been read without being emptied
}

// Backlog tells of the link on a feed's path where its frames wait longest.
type Backlog struct {
	Wait time.Duration // whole ms
	Link int           // how many lie between it and the relay that reports
	Shed bool          // groups are being left out there, so that later ones are in time
	// Blind: frames may be waiting at a link of the path that tells of no wait. Its first Mark has yet to come, or it has room to spare.
	Blind bool
}

// MaxOmitted is the most groups in a Range, so that their tags differ from their neighbours'.
const MaxOmitted = 128

// Range is some groups in a row.
type Range struct {
	First media.Seq
	Count int
}

// Has reports whether a group is one of them.
func (r Range) Has(seq media.Seq) bool { return seq-r.First < media.Seq(r.Count) }

// Sieve returns what picks out the messages that a request makes useless, or nil if there
// can be none. It must be shown all that the feed has waiting, in order.
func (w Want) Sieve() func(Message) bool {
	if !w.Carry {
		return func(m Message) bool {
			switch m.(type) {
			case Begin, Mark, Frame, End:
				return true
			default:
				return false
			}
		}
	}
	if w.Omit.Count == 0 && !w.Forgoes {
		return nil
	}
	var omitted [1 << 8]bool // by tag
	for i := range MaxOmitted {
		omitted[Tag(w.From)-1-Tag(i)] = w.Forgoes
	}
	for i := range w.Omit.Count {
		omitted[Tag(w.Omit.First)+Tag(i)] = true
	}
	return func(m Message) bool {
		switch m := m.(type) {
		case Begin:
			omitted[Tag(m.Seq)] = w.Omit.Has(m.Seq) || w.Forgoes && m.Seq < w.From
		case Mark:
			return omitted[m.Tag]
		case Frame:
			return omitted[m.Tag]
		}
		return false
	}
}
