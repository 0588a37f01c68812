// Package hls serves spliced tracks as HTTP Live Streaming (RFC 8216).
//
// A playlist is a function of the groups: a segment is one whole group with its own timestamps,
// its media sequence number is the group's number, and holes are gaps. A URL therefore means the
// same on every relay, and a relay needs no history of a player to answer it. Two relays may hold
// the same group from different sources. Either copy plays, but a mix of them would
// not, so each is served under a URL of its own; see copy.go.
package hls

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/machine"
	"github.com/hitless/hitless/internal/session/admit"
	"github.com/hitless/hitless/internal/transport"
)

// Prefix starts every path that the handler serves.
const Prefix = "/hls/"

const (
	// patience bounds the wait for a group. It outlasts the edge's wait for a
	// source, and ends before the 10 s within which a viewer is owed an answer.
	patience     = 9 * time.Second
	writeTimeout = 30 * time.Second
	// accessLifetime is how long a cache may let a viewer in on one check of its token.
	accessLifetime = 10 * time.Second
)

// Values of header fields, which all answers share.
var anything, noSniff, gzipCoding = []string{"*"}, []string{"nosniff"}, []string{"gzip"}

// Authorize says what a token allows under a URL path; see auth.Store.AuthorizeRequest.
type Authorize func(path, token string) (auth.Grant, error)

// Handler serves HLS. It watches a track from the first request for it until
// there has been none for a while.
type Handler struct {
	// CookieOrigins are those whose pages may send cookies. Like the next two, they are set before the first request.
	CookieOrigins []string
	Caches        []netip.Prefix // and balancers, that the operator has listed
	Steering      Steering

	authorize Authorize
	gate      Gate
	table     table
	stalls    stalls
	asked     atomic.Pointer[time.Time] // when a player last did
}

// New returns a handler that gets its groups from edge, and asks gate about each new player.
func New(edge Edge, authorize Authorize, gate Gate) *Handler {
	// The feeds' caches may take a third of the memory.
	limit := machine.Memory() / 4
	return &Handler{authorize: authorize, gate: gate, table: table{edge: edge, started: time.Now(), memory: memory{limit: limit}, channels: map[string]*entry{}}}
}

// file is the answer to a request.
type file struct {
	contentType string
	body        []byte
	more        [][]byte      // of the body
	playlist    *template     // in place of a body,
	token       string        // and what fills it
	etag        string        // of media
	listed      bool          // of a segment: its bytes are those of the URL that playlists give
	whole       string        // of a segment or a part of one: the entity tag of all of it
	unparted    bool          // of a segment: playlists here list no parts of it
	location    string        // where to find it instead
	lifetime    time.Duration // in caches
	outageTag   string        // of a playlist that ends in a gap
	rate        float64       // of an index: the bit/s of a player that takes the best of it
	reload      admit.Reload  // of a media playlist
	awaited     int           // of a playlist: the bytes that its player would fetch next, but for a gap
	substitute  bool          // it is not what its URL names for everybody, so no cache may keep it
}

func (f file) size() int {
	size := len(f.body)
	for _, piece := range f.more {
		size += len(piece)
	}
	return size
}

// Drain returns once balancers have stopped sending requests, or have had time enough to, or ctx is done.
// The relay must be failing its readiness check.
func (h *Handler) Drain(ctx context.Context) {
	const (
		quiet = 5 * time.Second  // longer than players of usual groups leave between requests
		limit = 15 * time.Second // players that ask this relay directly never stop
	)
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for last := h.asked.Load(); last != nil && time.Since(*last) < quiet && ctx.Err() == nil; last = h.asked.Load() {
		select {
		case <-ctx.Done():
		case <-time.After(quiet - time.Since(*last)):
		}
	}
}

// refusal is an error with an HTTP status. Any other is a 503.
type refusal struct {
	status int
	reason string
}

var errNoPast = refusal{http.StatusBadRequest, "a relay serves only the live edge, and keeps no recording: start and window are for hitless record"}

func (r refusal) Error() string { return r.reason }

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) { h.answer(w, r, h.serve) }

func (h *Handler) answer(w http.ResponseWriter, r *http.Request, serve func(http.ResponseWriter, *http.Request) error) {
	h.allowOrigin(w.Header(), r)
	w.Header()["X-Content-Type-Options"] = noSniff
	if r.Method == http.MethodOptions {
		w.Header().Set("Access-Control-Allow-Headers", cmp.Or(r.Header.Get("Access-Control-Request-Headers"), "Authorization, *"))
		w.Header().Set("Access-Control-Max-Age", "86400")
		w.WriteHeader(http.StatusNoContent)
		return
	}
	if err := serve(w, r); err != nil {
		refuse(w, err)
	}
}

func nameOf(r *http.Request) (name, error) {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		return name{}, refusal{http.StatusMethodNotAllowed, "use GET"}
	}
	n, ok := parseName(r.URL.EscapedPath())
	if !ok {
		return n, refusal{http.StatusNotFound, "no such file; a channel is at " + Prefix + "CHANNEL/" + indexFile}
	}
	return n, nil
}

func (h *Handler) serve(w http.ResponseWriter, r *http.Request) error {
	n, err := nameOf(r)
	if err != nil {
		return err
	}
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil && strings.Contains("&"+r.URL.RawQuery, "&source=") { // a cache has taken it for a preview
		return refusal{http.StatusBadRequest, "the query is malformed"}
	}
	if query.Has("start") || query.Has("window") {
		return errNoPast
	}
	if err := n.readFrom(query); err != nil {
		return err
	}
	p, err := h.permit(r, query, n)
	if err != nil {
		return err
	}
	player := h.playerOf(r, query.Get(playerParam))
	if player.Listed {
		transport.Listed(r)
	}
	transport.Allow(r)
	asked := time.Now()
	h.asked.Store(&asked)
	h.noteStall(n.channel, r, query)
	if n.kind == accessFile {
		p.confirm(w)
		return nil
	}
	n.channel = media.Preview(n.channel, p.source)
	if n.kind == indexFile {
		p.recognise(w, r)
		if n.delay == "" && h.table.edge.OwnEntry(media.ChannelOf(n.channel)).LowDelay {
			n.delay = low
		}
	}
	p.low, n.wantsGaps = n.delay == low, n.kind == segmentSuffix && isGStreamer(r)
	// Only a new player asks for the index. One behind a listed cache costs this relay nothing.
	cached := r.Header.Get("Via") != "" || r.Header.Get("CDN-Loop") != ""
	newcomer := n.kind == indexFile && (!cached || !player.Listed) && p.source == ""
	if newcomer {
		if lacksFile := transport.HasNoNewcomersFile(r); !h.gate.TakesPlayers(player.From.Addr().Unmap(), lacksFile) {
			if lacksFile {
				w.Header().Set("Connection", "close")
			}
			return errOverloaded
		}
		if !cached {
			p.folders = h.Steering.folders(r)
		}
		if p.folders != "" && !p.native && !p.gstreamer && !isVLC(r) { // those would not move when refused
			p.player = newPlayerID()
		}
		player = h.playerOf(r, p.player)
	}

	b := bound{r.Context(), asked.Add(patience), h.gate.Rationing()}
	var f file
	if n.kind == listSuffix {
		p.language, p.waits = query.Get(languageParam), parseWaiting(query.Get(waitParam))
		p.trimmed = p.low && !n.awaited.blocks
		p.cached = p.low && r.Header.Get(failoverHeader) != ""
		if err := h.steer(b, n, p.links); err != nil {
			return err
		}
	}
	if n.part == 1 && h.Steering.Refer != nil && !cached && r.Header.Get(failoverHeader) == "" {
		if err := h.awaitHinted(b, n); err != nil {
			return err
		}
	}
	if a := attempt(r.Header.Get(failoverHeader)); a == trying {
		f, err = h.openOrDecline(b, n, p.links)
	} else {
		f, err = h.open(b, n, p.links, a)
	}
	unknown := errors.Is(err, errUnavailable) && n.kind == listSuffix
	if unknown && p.waits == "" && !knowsOfOutage(r) {
		if gaps, known := outageOf(h.table.edge.Interrupted(n.channel), n, p.links); known {
			f, err, unknown = gaps, nil, false
		}
	}
	switch {
	case unknown && knowsOfOutage(r):
		w.Header().Set("ETag", r.Header.Get("If-None-Match"))
		w.WriteHeader(http.StatusNotModified)
		return nil
	case unknown && p.waits == always:
		f = unknownOutage(n, p.links)
	case err != nil:
		return err
	case f.outageTag != "" && p.waits == never && h.newlyAlone(n.channel): // the gap was listed while it waited
		return errAlone
	case f.outageTag != "":
		w.Header().Set("ETag", f.outageTag)
	}
	if newcomer && r.Method == http.MethodGet && !h.gate.AdmitPlayer(player, f.rate) {
		return errOverloaded
	}
	if f.reload.Target > 0 && n.subtitles == "" {
		if err := h.keepSeat(player, f, p.waits); err != nil {
			return err
		}
	}
	w.Header().Set("Cache-Control", p.cacheControl(f))
	switch { // for nginx, whose recipe ignores Cache-Control
	case f.substitute:
		w.Header().Set("X-Accel-Expires", "0")
	case f.location != "" && p.token == "":
		w.Header().Set("X-Accel-Expires", "1")
	}
	if f.location != "" {
		w.Header().Set("Location", f.location)
		w.WriteHeader(http.StatusTemporaryRedirect)
		return nil
	}
	h.send(w, r, f, player)
	return nil
}

// vary keeps to one field, since nginx before 1.23 reads only the last.
func vary(h http.Header, name string) {
	h.Set("Vary", strings.Join(append(h.Values("Vary"), name), ", "))
}

// recognise notes which player asks for an index.
func (l *links) recognise(w http.ResponseWriter, r *http.Request) {
	l.ffmpeg, l.gstreamer, l.native, l.lacksAC3 = isFFmpeg(r), isGStreamer(r), isNative(r), isChromeOrFirefox(r.UserAgent())
	// Without TLS a browser names no element, but only its own player refuses compression.
	l.lacksMPEG = (l.lacksAC3 || strings.Contains(r.UserAgent(), " Edg/")) && (l.native || strings.HasPrefix(r.Header.Get("Accept-Encoding"), "identity;"))
	vary(w.Header(), "User-Agent, Sec-Fetch-Dest")
}

func isFFmpeg(r *http.Request) bool {
	return strings.HasPrefix(r.UserAgent(), "Lavf/") || strings.Contains(r.UserAgent(), "mpv")
}

func isGStreamer(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "GStreamer") }

func isVLC(r *http.Request) bool { return strings.Contains(r.UserAgent(), "LibVLC/") }

// isNative recognises the players of Apple and Android, and a browser's own, which gives the browser's name.
func isNative(r *http.Request) bool {
	element := r.Header.Get("Sec-Fetch-Dest")
	return isDevice(r.UserAgent()) || r.Header.Get("X-Playback-Session-Id") != "" || element == "video" || element == "audio"
}

var isDevice = regexp.MustCompile(`AppleCoreMedia|ExoPlayer|AndroidXMedia3|^Dalvik/`).MatchString

// isChromeOrFirefox does not match Edge or televisions, which add words of their own.
var isChromeOrFirefox = regexp.MustCompile(`(Gecko\) (Headless)?Chrome/[\d.]+ (Mobile )?Safari|Firefox)/[\d.]+$`).MatchString

// send ignores Range: a download resumed at another relay could join the halves of two sources' segments.
func (h *Handler) send(w http.ResponseWriter, r *http.Request, f file, p admit.Player) {
	if f.etag != "" {
		w.Header().Set("Accept-Ranges", "none") // not for playlists, for which a ninth field would take a larger map
		w.Header().Set("ETag", f.etag)
		if strings.Contains(r.Header.Get("If-None-Match"), f.etag) {
			w.WriteHeader(http.StatusNotModified)
			return
		}
	}
	if f.playlist != nil {
		if vary(w.Header(), "Accept-Encoding"); acceptsGzip(r) {
			w.Header()["Content-Encoding"] = gzipCoding
			f.body = f.playlist.gzipped(f.token)
		} else {
			f.body = f.playlist.text(f.token)
		}
	}
	size := f.size()
	w.Header().Set("Content-Type", f.contentType)
	w.Header().Set("Content-Length", strconv.Itoa(size))
	if r.Method == http.MethodHead {
		return
	}
	// A write fails only for a client that has left, and the server then closes its connection.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
	counts := f.rate == 0 // a whole player is expected for an index
	loose := counts && h.gate.ChargePlayer(p, size)
	if h.writePaced(w, r, f, loose) == nil && r.Context().Err() == nil && counts {
		h.gate.SentToPlayer(p, size, f.awaited, loose)
		transport.Plays(r)
	}
}

func refuse(w http.ResponseWriter, err error) {
	r := refusal{status: http.StatusServiceUnavailable}
	errors.As(err, &r)
	switch r.status {
	case http.StatusServiceUnavailable, http.StatusTooManyRequests:
		w.Header().Set("Retry-After", "1")
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusMethodNotAllowed:
		w.Header().Set("Allow", "GET, HEAD, OPTIONS")
	}
	// What this relay lacks now, it or another may have in a moment.
	w.Header().Set("Cache-Control", "no-store")
	http.Error(w, err.Error(), r.status)
}
