package session_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quic-go/quic-go/quicvarint"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
)

// send sends a whole group of a subscription.
func (p *publisher) send(id uint64, seq media.Seq, payloads ...[]byte) {
	b := lite.GroupHeader{Subscription: id, Seq: seq}.Append(nil)
	for _, payload := range payloads {
		b = append(b, lite.FrameBytes(media.AppendFrame(nil, 0, payload), p.version)...)
	}
	if err := must(p.OpenUni(p.rig.Context())).WriteFrames(b, nil, true); err != nil {
		p.rig.Fatal(err)
	}
}

func TestVideoOnLite04HasItsPayloadsTimestampsIfItsCatalogSaysSo(t *testing.T) {
	for _, kind := range []string{"legacy", "cmaf"} {
		t.Run(kind, func(t *testing.T) {
			r := newRig(t, nil)
			p := r.publish("ws", lite.V04)
			video := p.id
			source := receive(t, r.pullers)
			source.Pull("catalog.json")
			p.answer()
			catalog := fmt.Sprintf(`{"video":{"renditions":{"video":{"container":{"kind":%q}}}}}`, kind)
			p.send(p.id, 0, []byte(catalog))
			r.expect("begin 0", "frame "+catalog+" true", "end 0")
			captured := func() bool { return source.(port.Capturer).Captured("video") }

			// The payloads keep time until they are believed, or for longer than that takes.
			seq, start := media.Seq(0), time.Now()
			limit := map[string]time.Duration{"legacy": time.Minute, "cmaf": 1500 * time.Millisecond}[kind]
			for ; !captured() && time.Since(start) < limit; seq++ {
				time.Sleep(100 * time.Millisecond)
				p.send(video, seq, quicvarint.Append(nil, uint64(time.Since(start).Microseconds())))
				for receive(t, r.calls) != fmt.Sprint("end ", seq) {
					continue
				}
			}
			if captured() != (kind == "legacy") {
				t.Fatalf("said to be times of capture: %v", captured())
			}

			// The rig tells of each frame whether its timestamp is higher than the last. Those of arrival never fall.
			first, earlier := quicvarint.Append(nil, 1e8), quicvarint.Append(nil, 1e8-10)
			p.send(video, seq, first, earlier, nil)
			if r.expect(fmt.Sprint("begin ", seq), "frame "+string(first)+" true"); kind == "legacy" {
				r.expect("frame "+string(earlier)+" false", "frame  false", fmt.Sprint("end ", seq))
			}
		})
	}
}
