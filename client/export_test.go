package client

import "time"

// SetClocks replaces a Watcher's monotonic clock and its wall clock.
func (m *Mesh) SetClocks(read func() (steady, wall time.Time)) { m.clocks = read }
