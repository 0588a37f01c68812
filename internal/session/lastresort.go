package session

import (
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

// A draining relay refuses a named source once, which sends it elsewhere. One that asks again has nowhere else, and is let in.

// settling is how long such a source has to get on the air, before it is told to look further.
const settling = time.Second

// A caller tells the connections of one named source from others', before they have announced a channel.
type caller struct {
	path, token, source string
	process             uint64
}

// enter counts an authorised session of a named source, and reports false if it is to be refused.
func (srv *Server) enter(s *session, req request) bool {
	who := caller{req.path, req.token, req.source, req.process}
	srv.mu.Lock()
	defer srv.mu.Unlock()
	if _, open := srv.sessions[s]; !open {
		return false
	}
	// One that is here already has been sent back by a balancer, and would only replace itself.
	// One that is leaving another draining relay would go back and forth, unless that is beyond a cut.
	if open, refused := srv.callers[who]; s.late && (!refused || open > 0 || req.leaving == "1" || slices.Contains(strings.Split(req.leaving, ","), srv.hub.Side())) {
		if len(srv.callers) < MaxSessions {
			srv.callers[who] = open
		}
		return false
	}
	s.caller = &who
	srv.callers[who]++
	return true
}

// leave undoes enter. It needs the Server's lock.
func (srv *Server) leave(who caller) {
	if srv.callers[who]--; srv.callers[who] == 0 {
		delete(srv.callers, who)
	}
}

func (s *session) closeAsDraining() {
	s.conn.Close(transport.Code(lite.CodeDraining), "this relay is shutting down")
}
