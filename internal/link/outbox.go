package link

import "github.com/hitless/hitless/internal/wire"

// traySize bounds a tray, and with it how far a lane may be filled past its bounds.
const traySize = 256

// An Outbox sends to peers, for one goroutine at a time that works in batches. It
// gathers each link's small messages on a tray, which takes no lock, and hands them
// over together. A gateway sends each frame a dozen times, and the locks cost most.
// A Manager may have one Outbox.
type Outbox struct {
	m      *Manager
	filled []*link // those whose trays may hold something
}

// NewOutbox returns m's Outbox.
func NewOutbox(m *Manager) *Outbox { return &Outbox{m: m} }

// Send takes a message for the next Post at the latest, or drops it if the peer has no
// link or its version lacks the message. It never blocks.
//
// It returns false only for a Begin or a Frame that it refuses because the
// feed's queue is over its bounds. The caller must then send Abort, which also
// drops the frames of that group that still wait.
func (o *Outbox) Send(peer string, msg wire.Message) bool {
	l := (*o.m.up.Load())[peer]
	if l == nil {
		return true
	}
	if f, ok := msg.(wire.Frame); ok {
		return o.add(l, &letter{Frame: f})
	}
	msg = wire.ForVersion(msg, l.version)
	if id, ok := wire.FeedOf(msg); ok {
		return o.add(l, &letter{Frame: wire.Frame{ID: id}, other: msg})
	}
	if msg != nil {
		l.tell(msg)
	}
	return true
}

// Outlet returns Send for the frames of a peer's present link. Call it from LinkUp.
func (o *Outbox) Outlet(peer string) func(wire.Frame) bool {
	l := (*o.m.up.Load())[peer]
	return func(f wire.Frame) bool { return o.add(l, &letter{Frame: f}) }
}

func (o *Outbox) add(l *link, m *letter) bool {
	if len(m.Data) >= wideFrame || len(l.tray) >= traySize || l.media.behind.Load() > 0 {
		l.emptyTray()
		return l.post(m)
	}
	if len(l.tray) == 0 {
		o.filled = append(o.filled, l)
	}
	l.tray = append(l.tray, *m)
	return true
}

// Post queues all that has been sent. It must end each batch, before the Handler's
// call returns if there is one. Manager.Flush follows it, from any goroutine.
func (o *Outbox) Post() {
	for _, l := range o.filled {
		l.emptyTray()
	}
	clear(o.filled)
	o.filled = o.filled[:0]
}

func (l *link) emptyTray() {
	if len(l.tray) > 0 {
		l.media.sendAll(l.tray)
		clear(l.tray)
		l.tray = l.tray[:0]
	}
}
