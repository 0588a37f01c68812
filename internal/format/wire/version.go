package wire

import "github.com/hitless/hitless/internal/format/media"

// The protocol versions that this build speaks.
const (
	OldestVersion = 4
	NewestVersion = 5
)

// FirstItemOf5 is the first kind of routing item that version 5 added. Those travel in adverts of their own.
const FirstItemOf5 = 16

// ForVersion returns as much of m as a peer of that version understands, or nil if that is
// nothing. Each version only adds to the last, so one reader serves all.
func ForVersion(m Message, version uint64) Message {
	if version < 5 {
		return forVersion4(m)
	}
	return m
}

// forVersion4 leaves out what version 5 added. Frames never come here.
//
// Across such a peer, sources are compared by number alone, a second copy has the priority of the first,
// takes are not obeyed, and no source hears of a slow link. A track of events is unavailable in a long
// rest, unless another track is watched.
func forVersion4(m Message) Message {
	switch m := m.(type) {
	case Progress:
		m.Ended, m.Feed, m.Rests = Length{}, FeedTime{}, false
		if m.Basis > media.Contradicted {
			m.Basis = media.Guessed
		}
		return m
	case Advert:
		if len(m.Data) > 0 && m.Data[0] >= FirstItemOf5 {
			return nil
		}
	case Subscribe:
		m.Want = m.Want.forVersion4()
		return m
	case Update:
		m.Want = m.Want.forVersion4()
		return m
	}
	return m
}

func (w Want) forVersion4() Want {
	w.Spare, w.Forgoes, w.Behind, w.Margin = false, false, "", 0
	return w
}
