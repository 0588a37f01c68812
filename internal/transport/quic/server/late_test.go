package server

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/quicmux"
)

func TestAViewerLearnsOfARoundTripThatHasLeaptPastItsTimeout(t *testing.T) {
	withRig(t, 100, func(t *testing.T, r *rig) {
		conn, err := r.dial("test")
		if err != nil {
			t.Fatal(err)
		}
		question, _ := quicmux.Raw(conn, mux.Info{Over: mux.QUIC}, mux.GatherFor, nil).OpenUni(t.Context())
		_, _ = question.Write([]byte("?"))
		time.Sleep(time.Second)
		r.queue.Store(int64(time.Second))
		before := conn.ConnectionStats().PacketsSent
		for i := range 40 {
			if r.conns()[0].Ping(); i == 4 {
				_, _ = question.Write([]byte("?"))
			}
			time.Sleep(500 * time.Millisecond)
		}
		// 40 of them answer the pings.
		if stats := conn.ConnectionStats(); stats.LatestRTT < time.Second || stats.PacketsSent-before > 70 {
			t.Errorf("it sent %d packets, and last measured %v", stats.PacketsSent-before, stats.LatestRTT)
		}
	})
}
