package wire

import "time"

// The protocol versions that this build speaks.
const (
	OldestVersion = 5
	NewestVersion = 6
)

// FirstItemOf6 is the first kind of routing item that version 6 added. Those travel in adverts of their own.
const FirstItemOf6 = 18

// ForVersion returns as much of m as a peer of that version understands, or nil if that is
// nothing. Each version only adds to the last, so one reader serves all.
func ForVersion(m Message, version uint64) Message {
	if version < 6 {
		return forVersion5(m)
	}
	return m
}

// forVersion5 leaves out what version 6 added, since a relay closes the link at
// a kind, flag or field that it doesn't know. Frames never come here.
func forVersion5(m Message) Message {
	if m, ok := m.(Advert); ok && len(m.Data) > 0 && m.Data[0] >= FirstItemOf6 {
		return nil
	}
	if _, ok := m.(Certificate); ok {
		return nil
	}
	switch m := m.(type) {
	case Progress:
		m.Beat, m.AsOf, m.Measured = Beat{}, time.Time{}, false
		return m
	case Subscribe:
		m.Want.Measured = false
		return m
	case Update:
		m.Want.Measured = false
		return m
	}
	return m
}
