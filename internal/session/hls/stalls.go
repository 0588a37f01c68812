package hls

import (
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"sync"
)

// maxStalled is more channels than a mesh carries. A token for many could otherwise name any number.
const maxStalled = 20_000

// stalls counts, by channel, the times that players said they had run out of media.
type stalls struct {
	mu     sync.Mutex
	counts map[string]uint64
}

// starvation matches the key bs in Common Media Client Data (CTA-5004), outside any quoted value.
var starvation = regexp.MustCompile(`^(?:(?:[^"]|"(?:[^"\\]|\\.)*")*,)? ?bs(?:=\?1)?(?:,|$)`)

func (s *stalls) note(channel string, r *http.Request, query url.Values) {
	data := query.Get("CMCD")
	if data == "" {
		data = r.Header.Get("Cmcd-Status")
	}
	if data == "" || !starvation.MatchString(data) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.counts == nil || len(s.counts) >= maxStalled {
		s.counts = map[string]uint64{}
	}
	s.counts[channel]++
}

// Stalls returns how often the players of each channel have reported a freeze.
func (h *Handler) Stalls() map[string]uint64 {
	h.stalls.mu.Lock()
	defer h.stalls.mu.Unlock()
	return maps.Clone(h.stalls.counts)
}
