package session

import (
	"maps"
	"slices"
)

// Audiences counts the sessions that watch each channel, or wait for it to return.
func (srv *Server) Audiences() map[string]int {
	srv.mu.Lock()
	sessions := slices.AppendSeq(make([]*session, 0, len(srv.sessions)), maps.Keys(srv.sessions))
	srv.mu.Unlock()
	counts := map[string]int{}
	var channels []string
	for _, s := range sessions {
		if s.isReady() {
			channels = s.viewer.Channels(channels[:0])
			for _, channel := range channels {
				counts[channel]++
			}
		}
	}
	return counts
}
