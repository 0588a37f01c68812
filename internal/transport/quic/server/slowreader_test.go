package server_test

import (
	"io"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/transport/mux"
)

// The client's QUIC stack acknowledges what its application has yet to read.
func TestAnApplicationThatLagsReadsNoGroupAfterItsDeadline(t *testing.T) {
	knownbug.Always(t, "it read a whole group 3s after its deadline")
	dialled(t, 0, 0, func(l *line) {
		streams := make(chan mux.RecvStream, 1)
		l.viewer.Accept(func(s mux.RecvStream) { streams <- s }, nil)
		l.relay = l.accept()
		deadline := time.Now().Add(2 * time.Second)
		l.send(0, 16_000, deadline)
		time.Sleep(time.Until(deadline) + 3*time.Second)
		if _, err := io.ReadAll(<-streams); err == nil {
			l.Errorf("it read a whole group %v after its deadline", time.Since(deadline))
		}
	})
}
