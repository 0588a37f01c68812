// Package event tells which captions, cues and other events a viewer has had, when several senders bring them.
//
// Two sources may word one event differently, number it differently, and each leave some out. So an event is known
// by its time and its content, and its number is only a hint. An edge keeps a Ledger of what its sources send,
// and a library one of what its relays send. The browser library has the same in ledger.ts.
package event

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/scte35"
)

const (
	// skew is how far apart two senders bring one event, and instant how far if they are in step.
	skew    = media.MaxSkew + instant
	instant = 150 * time.Millisecond
	// echo is how much later the same words or timestamp are still the same event, with nothing else to go by.
	echo = media.DefaultBudget
	// maxCompared bounds the bytes by which events are told apart. No section of SCTE-35 has more.
	maxCompared = 4096
)

// Sender is one of a relay's connections or subscriptions. It sends each event once.
type Sender struct {
	Relay  string
	Serial uint64
}

// Event is one sender's copy of an event.
type Event struct {
	Sender Sender
	Joined time.Time // since when the sender has been listened to
	Source string
	Seq    media.Seq
	Stamp  time.Duration // of its first frame; 0 tells no time
	Born   time.Time
	Made   time.Time // Born, before any allowance for a source that seems late
	Came   time.Time // to an edge. A library has no use for it: the next relay sends its past at once

	words    [sha256.Size]byte
	isCue    bool
	identity scte35.Identity
	cue      scte35.Cue

	given bool
	late  bool     // its sender has turned out to be, so it is older than it seems
	twin  *Event   // another sender's copy, which has been given
	like  likeness // to that
	twins []*Event // the copies whose twin it is
}

// Says takes the payload of the event's first frame. On the track of cues it is read as SCTE-35.
func (e *Event) Says(payload []byte, cues bool) {
	payload = payload[:min(len(payload), maxCompared)]
	if e.words = sha256.Sum256(payload); cues {
		e.identity, e.isCue = scte35.Identify(payload)
		e.cue, _ = scte35.Parse(payload)
	}
}

// IsCue reports whether the event is a section of SCTE-35.
func (e *Event) IsCue() bool { return e.isCue }

// Had reports whether viewers have been given the event, in this copy or another.
func (e *Event) Had() bool { return e != nil && (e.given || e.twin != nil) }

// IsSettled reports whether viewers have had the event, on better evidence than its date.
func (e *Event) IsSettled() bool {
	return e.given || e.twin != nil && (e.isCue || e.like.has(sameWords|sameStamp|sameNumber))
}

func (e *Event) setTwin(twin *Event) {
	if e == nil {
		return
	}
	if old := e.twin; old != nil {
		old.twins = slices.DeleteFunc(old.twins, func(its *Event) bool { return its == e })
	}
	if e.twin = twin; twin != nil && !e.isCue { // a cue may be announced many times
		twin.twins = append(twin.twins, e)
	}
}

func (e *Event) twinFrom(sender Sender) *Event {
	if i := slices.IndexFunc(e.twins, func(its *Event) bool { return its.Sender == sender }); i >= 0 {
		return e.twins[i]
	}
	return nil
}

// hadAnother reports whether a source has said something else in an event's place, on an earlier connection.
func (e *Event) hadAnother(old *Event) bool {
	return e.words != old.words && slices.ContainsFunc(old.twins, func(its *Event) bool {
		return its.Source == e.Source && its.Sender != e.Sender && its.words != e.words
	})
}

// after returns how much later than another the event is. Timestamps say, if the births show them to be of one clock.
func (e *Event) after(other *Event) time.Duration {
	by := e.Born.Sub(other.Born)
	if made := e.Made.Sub(other.Made); made.Abs() < by.Abs() {
		by = made
	}
	if stamped := e.Stamp - other.Stamp; e.Stamp != 0 && (stamped-by).Abs() <= skew {
		return stamped
	}
	return by
}

// likeness is what two copies have in common. The greater is the better evidence that they are one event.
type likeness uint8

const (
	withinSkew likeness = 1 << iota
	sameNumber
	sameStamp
	sameInstant
	sameWords

	// unknown is what two senders' events usually have in common, until some have been paired.
	unknown = ^likeness(0)
)

func (k likeness) has(some likeness) bool { return k&some != 0 }

func (e *Event) likeness(other *Event) (k likeness) {
	apart := e.after(other).Abs()
	if came := e.Came.Sub(other.Came).Abs(); e.Seq == other.Seq && !e.Came.IsZero() {
		apart = min(apart, came) // one source's dates may be out
	}
	for i, holds := range [...]bool{
		apart <= skew, e.Seq == other.Seq, e.Stamp != 0 && (e.Stamp-other.Stamp).Abs() < time.Millisecond, apart <= instant, e.words == other.words,
	} {
		if holds {
			k |= 1 << i
		}
	}
	return k
}

// isSentAgain reports whether a source's copy is one that it sent on another connection too.
func (e *Event) isSentAgain(old *Event, k likeness) bool {
	return k.has(sameWords) && (k.has(sameStamp|withinSkew) || k.has(sameNumber) && e.Stamp == old.Stamp) || k.has(withinSkew) && k.has(sameNumber)
}

// isPartners reports whether a copy is another source's, given what the two usually have in common.
// Time alone pairs nothing between sources that agree in words or timestamps.
func (e *Event) isPartners(old *Event, k, usual likeness) bool {
	switch shared := k & usual; {
	case k.has(sameWords):
		return k != sameWords || e.after(old).Abs() <= echo
	case k.has(withinSkew):
		stampsDeny := usual.has(sameStamp) && usual != unknown && !k.has(sameInstant) && e.after(old) == e.Stamp-old.Stamp
		return k.has(sameStamp) || shared.has(sameNumber) && !stampsDeny || usual == unknown || !usual.has(sameWords|sameStamp)
	case k.has(sameStamp) && e.after(old).Abs() <= echo:
		return true
	default: // one of them is late, if it was there at the time
		trails := usual == unknown || !usual.has(withinSkew)
		return (k.has(sameStamp) || shared.has(sameNumber) && trails) && e.Joined.Before(old.Born.Add(echo)) && old.Joined.Before(e.Born.Add(echo))
	}
}

// isSameCue allows for two receivers that add different amounts to the feed's times, for a moment.
func (e *Event) isSameCue(old *Event, k likeness) bool {
	return old.identity.Same(e.identity, old.Stamp-e.Stamp) || k.has(sameWords) && k.has(withinSkew)
}
