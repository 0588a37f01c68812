package site

import (
	"slices"

	"github.com/hitless/hitless/internal/format/lite"
)

// Shortage says whom most of a relay's neighbours have no room for. A crowd that tried them one by one
// would make them all late, so the relay speaks for them.
type Shortage int32

// The shortages.
const (
	// Unknown is for a relay with fewer than two neighbours.
	Unknown Shortage = iota
	None
	OfNewcomers
	// OfAll means that they are full, late or have just fallen silent. Viewers should stay where they are.
	OfAll
)

// HearsMost reports whether the relay has several neighbours, and hears most of them.
func (s *Site) HearsMost() bool {
	v := s.heard.Load()
	return len(v.members) > max(v.silent, 1)
}

// Cramped reports whether any neighbour says that it is.
func (s *Site) Cramped() bool {
	return slices.ContainsFunc(s.heard.Load().members, func(m Member) bool { return m.Cramped })
}

// AlsoFull is lite.AlsoFull for the neighbours that refuse newcomers, or are late.
func (s *Site) AlsoFull() string { return s.heard.Load().alsoFull }

func alsoFull(heard []Member) string {
	var addresses []string
	for _, m := range heard {
		if (!m.Newcomers || m.Late) && m.Address != "" {
			addresses = append(addresses, m.Address)
		}
	}
	return lite.AlsoFull(addresses)
}

// shortage counts the members that are heard, and so many more that have just fallen silent.
func shortage(self Member, heard []Member, silent int) Shortage {
	// Relays that are less than half full can take half a site's viewers.
	const halfFull = 500
	if self.Load < halfFull {
		silent = 0
	}
	var movers, newcomers int
	for _, m := range heard {
		if m.Movers && !m.Late {
			movers++
		}
		if m.Newcomers {
			newcomers++
		}
	}
	switch all := len(heard) + silent; {
	case all < 2:
		return Unknown
	case 2*movers < all:
		return OfAll
	case 2*newcomers < all:
		return OfNewcomers
	}
	return None
}
