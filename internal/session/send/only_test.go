package send_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// Its library could otherwise take the first copy's frames for the whole group.
func TestAGroupThatWasCutIsNotCalledTheOnlyCopy(t *testing.T) {
	for _, streamed := range []bool{false, true} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			sink, c := r.Sink("video"), r.WatchAhead(0, lite.Terms{})
			hubtest.Play(sink, 0, 0)
			g := hubtest.Open(sink, 1, 7)
			hubtest.Sleep(0)
			if sink.Cut(); streamed {
				hubtest.Play(sink, 1, 1)
			} else {
				sink.Deliver(g)
			}
			hubtest.Play(sink, 2, 2)
			hubtest.Sleep(time.Second)
			only := map[media.Seq]bool{}
			for _, n := range c.Notices() {
				only[n.Seq] = only[n.Seq] || n.Only
			}
			if streams := len(c.Records(1)); streams != 4 || !only[0] || only[1] || !only[2] {
				r.Errorf("after %d streams, the only copies are %v", streams, only)
			}
		})
	}
}
