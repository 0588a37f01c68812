package wire

// The protocol versions that this build speaks.
const (
	OldestVersion = 6
	NewestVersion = 7
)

// FirstItemOf7 is the first kind of routing item that version 7 added. Those travel in adverts of their own.
const FirstItemOf7 = 26

// ForVersion returns as much of m as a peer of that version understands, or nil if that is nothing, since a relay
// closes the link at a kind, flag or field that it doesn't know. Each version only adds to the last, so one reader serves all.
func ForVersion(m Message, version uint64) Message {
	if a, ok := m.(Advert); ok && version < 7 && len(a.Data) > 0 && a.Data[0] >= FirstItemOf7 {
		return nil
	}
	if p, ok := m.(Progress); ok && version < 7 && (p.Process != 0 || p.Feed.OwnClock || p.Held != 0 || p.Opening) {
		p.Process, p.Feed.OwnClock, p.Held, p.Opening = 0, false, 0, false
		return p
	}
	return m
}
