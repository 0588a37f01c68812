package hls

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/format/media"
)

// permit is how a request came to be allowed.
type permit struct {
	links        // has the token, if that was in the URL
	bearer  bool // the token was in a header
	expires time.Time
	session string // to show from now on, if the token gives one
}

// sessionHeader has it in the answer for access.
const sessionHeader = "Hitless-Session"

// exchange takes up a token's session when a player starts. A cache may share an index that was asked for with a header, so that keeps its plain links.
func (p permit) exchange(grant auth.Grant, n name) (_ permit, err error) {
	if p.source != "" || n.kind != accessFile && (n.kind != indexFile || p.bearer) {
		return p, nil
	}
	p.session, err = grant.Session(n.channel)
	p.token = cmp.Or(p.session, p.token)
	return p, err
}

func (h *Handler) permit(r *http.Request, query url.Values, n name) (permit, error) {
	channel := n.channel
	p := permit{links: links{token: query.Get("jwt"), source: query.Get("source")}}
	if len(p.source) > media.MaxName {
		return p, refusal{http.StatusNotFound, "no source has so long a name"}
	}
	// A public channel's answers are for everybody, so they must not depend on a token.
	if grant, err := h.authorize(channel, ""); err == nil && p.source == "" && grant.CanWatch(channel) {
		// But a player loads the index once, and needs its token in the links if the channel ceases to be public.
		if n.kind == indexFile && p.token != "" {
			if grant, err := h.authorize(channel, p.token); err == nil && grant.CanWatch(channel) {
				return p.exchange(grant, n)
			}
		}
		return permit{links: links{tokenDropped: p.token != ""}}, nil
	}
	bearer, ok := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	if p.bearer = ok && p.token == ""; !ok {
		bearer = ""
	}
	grant, err := h.authorize(channel, cmp.Or(p.token, bearer))
	if err != nil && p == (permit{}) && h.table.listedInPublic(n) {
		return permit{expires: time.Now()}, nil
	}
	if err != nil {
		return p, refusal{http.StatusUnauthorized, err.Error()}
	}
	if p.source != "" && !grant.CanOperate(channel) {
		return p, refusal{http.StatusForbidden, "to watch one source takes a token from hitless token --operate"}
	}
	if p.source == "" && !grant.CanWatch(channel) {
		return p, refusal{http.StatusForbidden, "the token does not allow watching this channel"}
	}
	p.expires = grant.Expires
	return p.exchange(grant, n)
}

// confirm answers a request for accessFile.
func (p permit) confirm(w http.ResponseWriter) {
	if p.session != "" {
		w.Header().Set(sessionHeader, p.session)
	}
	w.Header().Set("Cache-Control", p.cacheControl(file{lifetime: accessLifetime}))
	w.WriteHeader(http.StatusNoContent)
}

// listedInPublic reports whether n asks for media that the channel already had a moment ago, when it was public
// and so gave a player with a token links that have none.
func (t *table) listedInPublic(n name) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return (n.kind == segmentSuffix || n.kind == initSuffix) && t.channels[n.channel].anyTrack(func(tr *track) bool {
		if tr.name != n.track || time.Since(tr.public) > accessLifetime {
			return false
		}
		s := tr.held(n)
		return s != nil && !s.came.After(tr.public)
	})
}

// allowOrigin lets any page ask, since tokens are never ambient. For one that sends cookies, a browser takes no wildcard.
func (h *Handler) allowOrigin(answer http.Header, r *http.Request) {
	origin := anything
	if len(h.CookieOrigins) > 0 {
		vary(answer, "Origin")
		if asking := r.Header.Get("Origin"); slices.Contains(h.CookieOrigins, asking) {
			origin = []string{asking}
			answer.Set("Access-Control-Allow-Credentials", "true")
		}
	}
	answer["Access-Control-Allow-Origin"], answer["Access-Control-Expose-Headers"] = origin, anything
}

// cacheControl lets shared caches keep nothing that took a token, since one that ignores queries would hand it to anybody.
func (p permit) cacheControl(f file) string {
	if f.substitute || p.source != "" {
		return "no-store"
	}
	audience, lifetime := "public", f.lifetime
	if p.bearer || p.folders != "" || p.token != "" {
		audience = "private"
	}
	if !p.expires.IsZero() {
		lifetime = max(0, min(lifetime, time.Until(p.expires)))
	}
	return audience + ", max-age=" + strconv.Itoa(int(lifetime/time.Second))
}
