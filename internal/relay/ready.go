package relay

import (
	"fmt"
	"net/http"
	"time"

	"github.com/hitless/hitless/internal/core"
)

// aloneAfter is how long none of its peers may answer before a relay counts as
// ready without a link. They may simply not have been started yet.
const aloneAfter = 3 * time.Second

// Ready reports whether the relay has caught up with the mesh and isn't draining.
func (r *Relay) Ready() bool {
	if !r.caughtUp.Load() {
		alone := r.peers.Load() == 0 && !r.called || r.links.Unanswered() > aloneAfter
		if readRouter(r.engine.router, func(c *core.Router) bool { return (alone || c.Routes.Linked()) && c.Routes.Ready(time.Now()) }) {
			r.caughtUp.Store(true)
		}
	}
	return r.caughtUp.Load() && !r.draining.Load()
}

// withPages adds some pages to the public port, and /readyz, for load balancers that can't reach the admin port.
func (r *Relay) withPages(pages map[string]http.Handler, rest http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		switch page := pages[req.URL.Path]; {
		case page != nil:
			page.ServeHTTP(w, req)
		case req.URL.Path == "/readyz":
			r.serveReadiness(w)
		default:
			rest.ServeHTTP(w, req)
		}
	})
}

func (r *Relay) serveReadiness(w http.ResponseWriter) {
	w.Header().Set("Cache-Control", "no-store")
	if r.Ready() {
		fmt.Fprintln(w, "ready")
	} else {
		http.Error(w, "not ready", http.StatusServiceUnavailable)
	}
}
