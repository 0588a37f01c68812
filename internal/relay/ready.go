package relay

import (
	"fmt"
	"net/http"
)

// withReadiness answers /readyz on the public port, for load balancers that can't reach the admin port.
func (r *Relay) withReadiness(rest http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if req.URL.Path != "/readyz" {
			rest.ServeHTTP(w, req)
			return
		}
		w.Header().Set("Cache-Control", "no-store")
		if r.Ready() {
			fmt.Fprintln(w, "ready")
		} else {
			http.Error(w, "not ready", http.StatusServiceUnavailable)
		}
	})
}
