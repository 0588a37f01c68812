package scte35

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/mpegts"
)

// EventID names a splice event or a segmentation event. The two kinds are numbered apart.
type EventID struct {
	Number       uint32
	Segmentation bool
}

// Event is what a splice_insert says, or one segmentation descriptor of a time_signal.
type Event struct {
	ID       EventID
	Kind     Kind
	Type     byte          // its segmentation_type_id, or 0
	Cancel   bool          // the events with that ID are called off
	Duration time.Duration // that is planned, or 0
}

// Restates reports whether two events are the same but for their durations.
func (e Event) Restates(o Event) bool {
	e.Duration = o.Duration
	return e == o
}

// SameBreak reports whether each is the start or the end of one break. The type of an end follows that of its start.
func (e Event) SameBreak(o Event) bool {
	return e.Kind != Other && o.Kind != Other && e.ID == o.ID && e.Type&^1 == o.Type&^1
}

// Cancels reports whether the cue calls off an event.
func (c Cue) Cancels(e Event) bool {
	return !e.Cancel && slices.ContainsFunc(c.Events, func(o Event) bool { return o.Cancel && o.ID == e.ID })
}

// Voids reports whether the cue calls off all that another says, given how far apart their splices are.
// A cancellation is published with the time of the splice that it calls off, since the ID may then be used again.
func (c Cue) Voids(o Cue, apart time.Duration) bool {
	return o.Timed && OneSplice(apart) && len(o.Events) > 0 && !slices.ContainsFunc(o.Events, func(e Event) bool { return !c.Cancels(e) })
}

// OnlyCancels reports whether the cue has cancellations, and no other event.
func (c Cue) OnlyCancels() bool {
	return len(c.Events) > 0 && !slices.ContainsFunc(c.Events, func(e Event) bool { return !e.Cancel })
}

// Cancellations returns a time_signal's cancellations as a cue and a section of their own, with no time.
func (c Cue) Cancellations() (Cue, []byte) {
	only := Cue{Kind: Other}
	var list []byte
	for _, e := range c.Events {
		if e.Cancel {
			only.Events = append(only.Events, e)
			list = append(binary.BigEndian.AppendUint32(append(list, "\x02\x09CUEI"...), e.ID.Number), 0xff)
		}
	}
	const head = "\x00\x00\x00\x00\x00\x00\xff\xff\xf0\x01\x06\x7f" // for every tier
	s := binary.BigEndian.AppendUint16([]byte{tableID}, 0x3000|uint16(len(head)+2+len(list)+crcSize))
	s = append(binary.BigEndian.AppendUint16(append(s, head...), uint16(len(list))), list...)
	return only, binary.BigEndian.AppendUint32(s, mpegts.CRC(s))
}
