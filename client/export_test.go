package client

import (
	"time"

	"github.com/hitless/hitless/internal/transport/names"
)

// SetClocks replaces a Watcher's monotonic clock and its wall clock.
func (m *Mesh) SetClocks(read func() (steady, wall time.Time)) { m.clocks = read }

// SetNames replaces the system's Book, for names that Dial would otherwise be given too.
func (m *Mesh) SetNames(book *names.Book) { m.names = book }
