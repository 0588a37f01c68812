package wire

// The protocol versions that this build speaks.
const (
	OldestVersion = 7
	NewestVersion = 8
)

// FirstItemOf8 is the first kind of routing item that version 8 added. Those travel in adverts of their own.
const FirstItemOf8 = 27

// ForVersion returns as much of m as a peer of that version understands, or nil if that is nothing, since a relay
// closes the link at a kind, flag or field that it doesn't know. Each version only adds to the last, so one reader serves all.
func ForVersion(m Message, version uint64) Message {
	if a, ok := m.(Advert); ok && version < 8 && len(a.Data) > 0 && a.Data[0] >= FirstItemOf8 {
		return nil
	}
	if p, ok := m.(Progress); ok && version < 8 && p.Lossy {
		p.Lossy = false
		return p
	}
	return m
}
