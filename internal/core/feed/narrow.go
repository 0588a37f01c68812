package feed

import (
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

// A link is narrow once a backlog has shown no room for a second copy. A narrow link that carries one copy has no
// backlog, so its feeds stay timed, and it stays narrow for as long as their frames are slow to cross.

// narrowFor is how long a link counts as narrow after the last sign of that.
const narrowFor = 30 * time.Second

// crossings adds up the marked frames of a group.
type crossings struct {
	bytes int
	took  time.Duration // from being queued to being here, less the path's delay
}

func (l *link) narrow(now time.Time) bool { return now.Before(l.narrowUntil) }

// setNarrow takes what a backlog or a group has shown.
func (l *link) setNarrow(now time.Time, is bool) {
	if l.narrowUntil = (time.Time{}); is {
		l.narrowUntil = now.Add(narrowFor)
	}
}

// staysTimed reports whether the feed's frames are marked for the link's sake, whatever its requesters want.
func (f *Feed) staysTimed(now time.Time) bool {
	return f.asked.Timed && f.link != nil && f.link.narrow(now)
}

// needsMarks reports whether to have the feed's frames marked, given what its requesters want. Once a long backlog has been found
// upstream, that link stays timed by itself. Marks below it would only load a relay that may be the cause.
func (f *Feed) needsMarks(now time.Time, want wire.Want) bool {
	if f.table.behind() {
		return false
	}
	return want.Timed && f.upstream.Backlog.Wait < backlogFades || want.Carry && f.staysTimed(now)
}

// timeCrossing takes a frame's size.
func (b *backlog) timeCrossing(now time.Time, size int) {
	if b.markLeads {
		b.crossings = crossings{b.crossings.bytes + size, b.crossings.took + now.Sub(b.mark.Due)}
	}
	b.markLeads = false
}

// judgeCrossings takes a whole group from upstream.
func (f *Feed) judgeCrossings(now time.Time, c *Copy) {
	x := f.backlog.crossings
	f.backlog.crossings = crossings{}
	if f.staysTimed(now) && x.took.Seconds()*RoomyCopies*float64(c.Size) > f.upstream.Period.Seconds()*float64(x.bytes) {
		f.link.setNarrow(now, true)
	}
}
