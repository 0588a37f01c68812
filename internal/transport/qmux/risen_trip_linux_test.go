package qmux

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/transport/socket"
)

// The round trip was 20 ms, and is now steady at 300 ms. An end is sent in time, and is not lost.
func TestARisenRoundTripDoesNotAbortAStockViewer(t *testing.T) {
	got := abortedAfter(t, func(now time.Duration) socket.Info {
		info := socket.Info{Bytes_acked: 1, Snd_wnd: 9000, Snd_mss: 1400, Min_rtt: 20_000, Rtt: 300_000, Rttvar: 1000}
		if now >= 300*time.Millisecond {
			info.Bytes_acked = 1000
		}
		return info
	}, func(s *Session) { s.ExpireFirmly(time.Now().Add(200 * time.Millisecond)) })
	if got != 0 {
		t.Errorf("aborted after %v", got)
	}
}
