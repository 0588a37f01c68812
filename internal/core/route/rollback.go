package route

import (
	"time"

	"github.com/hitless/hitless/internal/core/status"
)

// A mesh that is rolled back to protocol version 5 all at once forgets its takes, and numbers the next from 1. The files stay, and
// their stamps would beat that take at the next upgrade. So a stamp that comes from a file outranks only the numbered take that it replaced.

// leastStamp is above any count of takes, and below any clock.
const leastStamp = 1 << 32

// numbered reports whether an operator made k in a mesh that knew of no stamp.
func numbered(k Take) bool { return k.Holder != "" && k.Version < leastStamp }

// Load is Restore for this relay's own file.
func (t *Table) Load(now time.Time, saved status.Choices) {
	t.Restore(now, saved)
	for _, k := range saved.Takes {
		if held := t.takes[k.Channel]; held.Take == k && k.Version >= leastStamp {
			held.loaded = true
			t.takes[k.Channel] = held
		}
	}
	for _, k := range saved.Replaced {
		if held, known := t.takes[k.Channel]; known {
			held.replaced = k
			t.takes[k.Channel] = held
		}
	}
}

// weighNumbered returns a peer's numbered take with a stamp, if it was made since this relay's was saved. Otherwise it notes that it has been replaced.
func (t *Table) weighNumbered(from *peer, it takeItem) takeItem {
	switch held := t.takes[it.Channel]; {
	case !numbered(it.Take) || held.Version < leastStamp || it.Take == held.replaced:
	case held.loaded && from != nil && !from.hasWords:
		it.Version, it.awaited = held.Version+1, false
	case after(it.Take, held.replaced):
		held.replaced = it.Take
		t.takes[it.Channel] = held
	}
	return it
}
