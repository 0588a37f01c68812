// Package admin serves a relay's admin port: health, metrics, routes, profiles
// and the live page. Only a take and a monitor's word change anything, and they need an operator's token.
package admin

import (
	"cmp"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/pool"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/daemon/admin/player"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session"
	"github.com/hitless/hitless/internal/session/link"
	"github.com/hitless/hitless/internal/session/viewer"
)

// Relay is what the admin port reads. All of it is safe for concurrent use.
type Relay interface {
	Ready() bool
	Draining() bool
	// Routes returns every channel's for "".
	Routes(channel string) []status.Route
	// LostChannels is sorted.
	LostChannels() []string
	LostSources() int
	LostSourcesOf(channels []string) int
	TakeOf(channel string) status.Take
	Choices() status.Choices
	Unsupplied(channels []string) []string
	Tracks() []status.Track
	Digest() status.Digest
	Switches() []status.Switch
	Counters() status.Counters
	Links() []link.Status
	Topology() route.Topology
	RouteStats() route.Stats
	Conflicts() []string
	// Dissenters returns the relays whose mesh files trust other relays or tokens.
	Dissenters() []string
	Viewers() viewer.Stats
	Audiences() map[string]status.Audience
	Sessions() session.Stats
	// Expiring returns the tokens of sources that are near their end.
	Expiring() []auth.Expiry
}

// Process is what the process knows and its relay doesn't.
type Process struct {
	Name, Version string
	Started       time.Time
	// Sites has every relay of the mesh file.
	Sites  map[string]string
	Pools  pool.Pools
	Pooled bool // this relay belongs to one
	// Callers are the relays that the mesh file links to this one, and gives no address.
	Callers []string
	Lineup  *lineup.Lineup
	// ReloadError is why the latest reload failed, if it did.
	ReloadError error
	// The certificates' expiry, zero for a --dev relay.
	MeshExpiry, PublicExpiry time.Time
}

//go:embed page/index.html page/*.css page/*.js
var pageFiles embed.FS

// defaultChannels is how many channels /status describes unless asked for more.
const defaultChannels = 50

type server struct {
	relay    Relay
	process  func() Process
	controls Controls
}

// Handler returns the admin port's handler.
func Handler(relay Relay, process func() Process, switches *Switches, controls Controls) http.Handler {
	s := &server{relay, process, controls}
	page, _ := fs.Sub(pageFiles, "page") // fails only for a malformed name
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(page))
	mux.Handle("GET /player.js", player.Handler())
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", s.serveReady)
	mux.HandleFunc("GET /routes", s.serveRoutes)
	mux.HandleFunc("GET /status", s.serveStatus)
	mux.HandleFunc("GET /events", switches.history.serve)
	mux.HandleFunc("GET /take", s.serveLatestTake)
	mux.Handle("POST /take", http.NewCrossOriginProtection().Handler(http.HandlerFunc(s.serveTake)))
	mux.Handle("POST /blank", http.NewCrossOriginProtection().Handler(http.HandlerFunc(s.serveBlank)))
	mux.HandleFunc("GET /hls/", s.servePreview)
	mux.Handle("GET /metrics", s.metrics(switches))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return guard(mux)
}

// guard keeps web pages that an operator visits out of the admin port.
func guard(next http.Handler) http.Handler {
	machine, _ := os.Hostname()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if underForeignName(r, machine) {
			http.Error(w, "on loopback, open the admin port as localhost or by IP address", http.StatusForbidden)
			return
		}
		if fromForeignPage(r) {
			http.Error(w, "another site may only link to the admin port, and not to its profiles", http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; worker-src blob:; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	})
}

// underForeignName reports whether a request came to loopback under a name that a page could have pointed there. Such
// a page can't change its Host, but may change its User-Agent. Probes and scrapes come through proxies, and name no channel.
func underForeignName(r *http.Request, machine string) bool {
	local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	host := (&url.URL{Host: r.Host}).Hostname()
	if local == nil || !local.IP.IsLoopback() || host == "localhost" || strings.EqualFold(host, machine) || net.ParseIP(host) != nil {
		return false
	}
	// A page can't change Accept-Encoding either, and no browser sends what curl or Go does.
	command := slices.Contains([]string{"", "gzip"}, r.Header.Get("Accept-Encoding"))
	probe := slices.Contains([]string{"/healthz", "/readyz", "/metrics"}, r.URL.Path)
	return strings.HasPrefix(r.UserAgent(), "Mozilla/") || !command && !probe
}

// fromForeignPage reports whether a browser says that another site made the request, unless by a harmless link.
func fromForeignPage(r *http.Request) bool {
	return strings.HasSuffix(r.Header.Get("Sec-Fetch-Site"), "-site") &&
		(r.Header.Get("Sec-Fetch-Mode") != "navigate" || strings.HasPrefix(r.URL.Path, "/debug/"))
}

func (s *server) state() string {
	switch {
	case s.relay.Draining():
		return "draining"
	case s.relay.Ready():
		return "ready"
	}
	return "starting"
}

func (s *server) serveReady(w http.ResponseWriter, _ *http.Request) {
	state := s.state()
	if state != "ready" {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	fmt.Fprintln(w, state)
}

func (s *server) serveRoutes(w http.ResponseWriter, r *http.Request) {
	routes := s.relay.Routes(media.CleanPath(r.FormValue("channel")))
	for i := range routes {
		newSource(&routes[i]).describe()
	}
	writeJSON(w, routes)
}

func (s *server) serveStatus(w http.ResponseWriter, r *http.Request) {
	limit := defaultChannels
	if v := r.FormValue("limit"); v != "" {
		var err error
		if limit, err = strconv.Atoi(v); err != nil || limit < 0 {
			http.Error(w, "limit must be a whole number", http.StatusBadRequest)
			return
		}
	}
	writeJSON(w, s.report(query{match: strings.TrimSpace(r.FormValue("match")), limit: limit, channel: media.CleanPath(r.FormValue("channel"))}))
}

func (h *History) serve(w http.ResponseWriter, r *http.Request) {
	since, err := time.ParseDuration(cmp.Or(r.FormValue("since"), "1h"))
	if err != nil {
		http.Error(w, "since must be a duration, such as 10m", http.StatusBadRequest)
		return
	}
	writeJSON(w, h.since(time.Now().Add(-since), media.CleanPath(r.FormValue("channel"))))
}

func writeJSON(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(v) // fails only if the client has gone
}
