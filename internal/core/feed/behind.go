package feed

import (
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

// Frames that lie unread in a relay's own sockets wait for its cores, and say nothing of the link. Marks would
// add to the work that it is behind with. So it asks for none, and reports a wait that stops those below it too.

// longUnread is more than a burst or a hiccup of the machine leaves a mark unread for.
const longUnread = time.Second

// noteUnread takes a mark. The relay has at least as much to work off as that has waited, and may have only a quarter of its time for that.
func (t *Table) noteUnread(now time.Time, m wire.ReadMark) {
	unread := min(m.Behind, now.Sub(m.Due))
	if until := now.Add(4 * unread); unread >= longUnread && until.After(t.behindUntil) {
		t.behindUntil = until
	}
}

// behind reports whether the relay is behind with reading its links.
func (t *Table) behind() bool { return t.now.Before(t.behindUntil) }

// ownWait is the wait to report for the relay's own sake.
func (f *Feed) ownWait() time.Duration {
	if f.table.behind() && f.asked.Carry && !f.local() {
		return backlogFades
	}
	return 0
}
