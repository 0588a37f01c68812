package link

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

// conflictFor spans several dials of a relay that keeps being refused.
const conflictFor = 10 * redialRefused

// noteConflict takes the reason why a link did not come up. The caller holds m.mu.
func (m *Manager) noteConflict(err error) {
	if e, ok := errors.AsType[*closeError](err); ok && e.Reason == wire.NameTaken && len(m.conflicts) < maxComplaints {
		m.conflicts[cmp.Or(e.taken, m.cfg.Name)] = time.Now()
	}
}

// Conflicts returns the names for which links have lately been refused, because two live relays have them.
// Routing never hears of a relay that all its neighbours refuse.
func (m *Manager) Conflicts() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.conflicts, func(_ string, at time.Time) bool { return time.Since(at) > conflictFor })
	return slices.Sorted(maps.Keys(m.conflicts))
}
