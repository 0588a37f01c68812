package qmux

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/transport/mux"
)

func TestAClientThatLosesCountOfStoppedStreamsIsStillSentTo(t *testing.T) {
	for name, stops := range map[string]bool{"it stops streams": true, "one that only reads nothing is sent no more than it allows": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				near, far := net.Pipe()
				relay, viewer := start(near, mux.WebSocket, false), start(far, mux.WebSocket, true)
				defer time.Sleep(2 * linger)
				defer viewer.Close(0, "")
				viewer.Accept(func(s mux.RecvStream) {
					if stops {
						_, _ = io.Copy(io.Discard, s)
					}
				}, nil)
				for i := range 20 {
					s, err := relay.OpenUni(t.Context())
					if err != nil {
						t.Fatal(err)
					}
					_ = s.SetWriteDeadline(time.Now().Add(time.Second))
					if _, err = s.Write(make([]byte, testLimits.Stream)); err != nil {
						if stops || viewer.Context().Err() != nil {
							t.Errorf("stream %d: %v; the viewer has %v", i, err, viewer.Context().Err())
						}
						return
					}
					if synctest.Wait(); stops {
						relay.mu.Lock()
						relay.send.used += min(testLimits.Session/5, relay.send.room()) // as if the viewer had dropped that much
						viewer.mu.Lock()
						st := viewer.streams[s.(*stream).id]
						viewer.mu.Unlock()
						relay.mu.Unlock()
						st.Stop(0)
						synctest.Wait()
					}
				}
				if !stops {
					t.Error("the window was ignored")
				}
			})
		})
	}
}
