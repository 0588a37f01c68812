package qmux

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/transport/mux"
)

func TestPaddingTimesTheLineAndOpensNoStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relay, viewer := overSlowLine()
		viewer.Accept(func(mux.RecvStream) { t.Error("the viewer saw a stream") }, nil)
		began := time.Now()
		if _, err := relay.Pad(100_000, began.Add(2*time.Second)); err != nil || time.Since(began).Round(100*time.Millisecond) != time.Second {
			t.Errorf("a second's worth took %v: %v", time.Since(began), err)
		}
		if _, err := relay.Pad(100_000, time.Now().Add(time.Second/2)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("with half the time that it needs: %v", err)
		}
		if _, err := relay.Pad(0, time.Now().Add(time.Second)); err != nil {
			t.Errorf("the session did not outlive that: %v", err)
		}
		relay.Close(0, "")
		viewer.Close(0, "")
		time.Sleep(time.Minute)
	})
}
