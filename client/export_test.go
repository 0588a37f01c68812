package client

import (
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport/names"
)

// SetClocks replaces a Watcher's monotonic clock and its wall clock.
func (m *Mesh) SetClocks(read func() (steady, wall time.Time)) { m.clocks = read }

// SetNames replaces the system's Book, for names that Dial would otherwise be given too.
func (m *Mesh) SetNames(book *names.Book) { m.names = book }

// Overhear gives a Watcher's first connection a notice, as if its relay had written it some time ago.
func (w *Watcher) Overhear(n lite.Notice, ago time.Duration) {
	var c *conn
	w.update(func(now time.Time) { c, n.Now = w.conns[0], now.Sub(w.conns[0].clock.latest)-ago })
	c.notice(n)
}
