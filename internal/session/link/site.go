package link

import (
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

// Site is told what peers report of the relays near them, and when they fall silent.
// It hears of that before the Handler, which may be busy. *site.Site is one.
type Site interface {
	Receive(peer string, report []byte) error
	Quiet(peer string, quiet bool)
	Down(now time.Time, peer string)
}

// noSite is the Site of a Manager that is given none.
type noSite struct{}

func (noSite) Receive(string, []byte) error { return nil }
func (noSite) Quiet(string, bool)           {}
func (noSite) Down(time.Time, string)       {}

// Report sends a report on the site, if the peer's link is up. It never blocks.
func (m *Manager) Report(peer string, report []byte) {
	if l := (*m.up.Load())[peer]; l != nil {
		l.tell(wire.Site{Data: report})
		l.control.flush()
	}
}
