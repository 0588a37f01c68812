package session

import (
	"time"

	"github.com/hitless/hitless/internal/transport"
)

// SetSpareRoom stands in for a small limit on open files. Call it before the Server listens.
func (srv *Server) SetSpareRoom(sessions int) { srv.spareRoom = sessions }

// Woke tells the Server that the process did not run for a time.
func (srv *Server) Woke(since time.Time, pause time.Duration) { srv.woke(since, pause) }

// Conn returns the only session's connection.
func (srv *Server) Conn() transport.Session { return srv.list()[0].conn }

// Covered returns how much of the only session's load does not count against it.
func (srv *Server) Covered() int64 {
	_, covered := srv.list()[0].Use()
	return covered
}
