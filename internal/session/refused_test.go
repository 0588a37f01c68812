package session_test

import (
	"io"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestRefusedStockViewersLeaveTheMemoryThatIsKeptForMovers(t *testing.T) {
	const limit = 4 << 20
	for _, scheme := range []string{"ws", "tls", "moqt", "https"} {
		t.Run(scheme, func(t *testing.T) {
			r := newRigWith(t, viewer.Options{Memory: limit, Held: func() (_, _ uint64) { return limit * 56 / 100, 1 }, Collect: func() {}}, nil)
			var refused []*peer
			for i := range 24 {
				p := r.dial(scheme, "/", lite.V05, lite.RoleSubscriber)
				control := p.subscribe(0, "news/one", "video")
				if i == 0 {
					sink := receive(t, r.sinks)
					for seq := range media.Seq(3) {
						born, frame := time.Now().Add(time.Duration(seq-3)*time.Second), media.AppendFrame(nil, 0, make([]byte, 1000))
						sink.Deliver(&media.Group{Seq: seq, Born: born, Frames: []media.Frame{frame}, Size: len(frame)})
					}
				}
				go func() { _, _ = io.Copy(io.Discard, control) }()
				refused = append(refused, p)
			}
			for _, p := range refused {
				p.expectClose(lite.CodeOverloaded)
			}
			for began := time.Now(); r.hub.Busy(true); time.Sleep(10 * time.Millisecond) {
				if time.Since(began) > 10*time.Second {
					t.Fatalf("movers are refused, with %.2f of the memory in use", r.hub.Stats().MemoryUse)
				}
			}
		})
	}
}
