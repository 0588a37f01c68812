package session_test

import (
	"fmt"
	"testing"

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

			// The rig tells of each frame whether its timestamp is higher than the last. Those of arrival never fall.
			first, earlier := quicvarint.Append(nil, 60), quicvarint.Append(nil, 50)
			if p.send(video, 7, first, earlier, nil); kind == "cmaf" {
				r.expect("begin 7", "frame < true")
				return
			}
			r.expect("info 1000000", "begin 7", "frame < true", "frame 2 false", "frame  false", "end 7")
			if !source.(port.Capturer).Captured("video") {
				t.Error("they are not said to be times of capture")
			}
		})
	}
}
