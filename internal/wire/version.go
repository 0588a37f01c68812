package wire

// The protocol versions that this build speaks.
const (
	OldestVersion = 1
	NewestVersion = 2
)

// ForVersion returns as much of m as a peer of that version understands, or nil if that is
// nothing. Version 2 only adds to version 1, so one reader serves both.
func ForVersion(m Message, version uint64) Message {
	if version >= 2 {
		return m
	}
	switch m := m.(type) {
	case Subscribe:
		m.Want.Stray = false
		return m
	case Update:
		m.Want.Stray = false
		return m
	case Progress:
		m.Info.Unstamped, m.Leeway, m.Stray = false, 0, false
		return m
	case Advert:
		if m.Rosters {
			return nil
		}
	}
	return m
}
