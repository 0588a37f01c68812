package hls

import (
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync"
)

// maxStalled is more channels than a mesh carries at once.
const maxStalled = 20_000

// stalls counts, by channel, the times that players said they had run out of media.
type stalls struct {
	mu     sync.Mutex
	counts map[string]uint64
}

// starvation matches the key bs in Common Media Client Data (CTA-5004), outside any quoted value.
var starvation = regexp.MustCompile(`^(?:(?:[^"]|"(?:[^"\\]|\\.)*")*,)? ?bs(?:=\?1)?(?:,|$)`)

// noteStall counts a request's report, unless it names a channel that this relay does not know.
func (h *Handler) noteStall(channel string, r *http.Request, query url.Values) {
	data := query.Get("CMCD")
	if data == "" {
		data = r.Header.Get("Cmcd-Status")
	}
	if data == "" || !starvation.MatchString(data) {
		return
	}
	known := h.table.edge.Live(channel) || h.table.find(channel) != nil || h.table.edge.Sourced(channel)
	s := &h.stalls
	s.mu.Lock()
	defer s.mu.Unlock()
	if !known && s.counts[channel] == 0 {
		return
	}
	if s.counts == nil {
		s.counts = map[string]uint64{}
	}
	if len(s.counts) >= maxStalled && s.counts[channel] == 0 {
		for other := range s.counts { // any one makes room, if it has left the mesh
			if h.table.edge.Live(other) {
				return
			}
			delete(s.counts, other)
			break
		}
	}
	s.counts[strings.Clone(channel)]++
}

// Stalls returns how often the players of each channel have reported a freeze.
func (h *Handler) Stalls() map[string]uint64 {
	h.stalls.mu.Lock()
	defer h.stalls.mu.Unlock()
	return maps.Clone(h.stalls.counts)
}
