package media

import "time"

// Content is what a publisher finds in a group of pictures or sound. The values are part of the protocol.
type Content uint8

// The gap between Still and Lively is wide, so that two encoders of one programme don't find one each.
const (
	Unclear  Content = iota // or not judged
	Empty                   // one flat colour, or silence
	Still                   // a picture that does not move
	Lively                  // clearly neither
	Detailed                // a picture that clearly is not empty, and may or may not move
)

// Blank reports whether it is black, frozen or silent.
func (c Content) Blank() bool { return c == Empty || c == Still }

// Look is a publisher's word on a track's latest whole group. The zero value says nothing.
type Look struct {
	// Content is Lively or Empty only if the group before was too.
	Content Content
	// Groups is how many in a row, up to that one, have been blank, or have shown something.
	Groups uint32
	// QP is the quantiser at which the last two were found so, on the scale of H.264. It is 0 for sound.
	QP uint8
}

// Shows reports whether it is clearly not black or silent.
func (c Content) Shows() bool { return c == Lively || c == Detailed }

// Lasted reports whether it has been so for some time. One group is never enough, as a partner may have yet to finish it.
func (l Look) Lasted(d, period time.Duration) bool {
	return l.Groups >= 2 && period > 0 && int64(l.Groups) >= int64((d-period/20+period-1)/period) // a period is known only roughly
}

// Looks makes a track's Look from what is found in each group. Its zero value is ready.
type Looks struct{ last Look } // with the content and the quantiser of one group alone

// Add takes the next group.
func (l *Looks) Add(c Content, qp uint8) Look {
	was := l.last
	l.last = Look{Content: c, Groups: was.Groups + 1, QP: qp}
	switch weaker := max(c, was.Content); {
	case c.Blank() && was.Content.Blank():
		return Look{Content: weaker, Groups: l.last.Groups, QP: max(qp, was.QP)}
	case c.Shows() && was.Content.Shows():
		return Look{Content: weaker, Groups: l.last.Groups, QP: min(qp, was.QP)}
	}
	l.last.Groups = 1
	return l.last
}
