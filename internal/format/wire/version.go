package wire

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// The protocol versions that this build speaks.
const (
	OldestVersion = 1
	NewestVersion = 4
)

// ForVersion returns as much of m as a peer of that version understands, or nil if that is
// nothing. Each version only adds to the last, so one reader serves all.
func ForVersion(m Message, version uint64) Message {
	if version < 4 {
		m = forVersion3(m)
	}
	if _, ok := m.(Site); ok && version < 3 {
		return nil
	}
	if a, ok := m.(Advert); ok && a.Health && version < 3 {
		return nil
	}
	if p, ok := m.(Progress); ok && version < 3 {
		p.Basis, p.Slip = media.Guessed, 0
		m = p
	}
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
		m.Unstamped, m.Leeway, m.Stray = false, 0, false
		return m
	case Advert:
		if m.Rosters {
			return nil
		}
	}
	return m
}

func forVersion3(m Message) Message {
	switch m := m.(type) {
	case Mark, Probe, Receipt:
		return nil
	case Advert:
		if m.Stranded {
			return nil
		}
		return m
	case Subscribe:
		m.Want.Timed, m.Want.Need, m.Want.Omit = false, 0, Range{}
		return m
	case Update:
		m.Want.Timed, m.Want.Need, m.Want.Omit = false, 0, Range{}
		return m
	case Progress:
		m.Backlog, m.Silent, m.Paired, m.Cover = Backlog{}, false, false, 0
		m.Awaited, m.Unheard, m.Established, m.Timing = false, false, false, withoutStride(m.Timing)
		return m
	default:
		return m
	}
}

// withoutStride gives the time of one number as the period, since that is what the peer takes it for.
func withoutStride(t media.Timing) media.Timing {
	if t.Stride > 0 {
		t.Period, t.Stride = t.Stride.Span(0, 1, t.Period).Round(time.Microsecond), 0
		t.Steady = t.Steady && t.Period > 0
	}
	return t
}
