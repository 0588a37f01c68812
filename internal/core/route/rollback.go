package route

import (
	"time"

	"github.com/hitless/hitless/internal/core/status"
)

// A mesh that is rolled back to protocol version 5 all at once forgets its takes, and numbers the next from 1, in a new series.
// The files stay, and their stamps would beat that take at the next upgrade. So a file outranks no numbered take of another series.

// numberedItem is an operator's take, in a series, that a running relay of protocol version 5 had. So it comes from no file.
type numberedItem takeItem

func (it numberedItem) append(b []byte) []byte { return takeItem(it).appendAs(b, kindNumbered) }

// Load is Restore for this relay's own file.
func (t *Table) Load(now time.Time, saved status.Choices) {
	t.Restore(now, saved)
	for _, k := range saved.Takes {
		if held := t.takes[k.Channel]; held.Take == k {
			held.loaded = true
			t.takes[k.Channel] = held
		}
	}
}

// weighNumbered lifts a peer's numbered take over this relay's, if that was saved before the other's series began.
func (t *Table) weighNumbered(from *peer, it takeItem) takeItem {
	it.numbered = it.numbered || from != nil && !from.hasWords && it.Holder != "" && it.Series != 0
	if held := t.takes[it.Channel]; it.numbered && held.loaded && it.Series != held.Series && it.Version <= held.Version {
		it.Version, it.awaited = held.Version+1, false
	}
	return it
}
