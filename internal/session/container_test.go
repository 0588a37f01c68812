package session_test

import (
	"fmt"
	"testing"

	"github.com/quic-go/quic-go/quicvarint"

	"github.com/hitless/hitless/internal/core/contract"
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

// The rig tells of each frame whether its timestamp is higher than the last. Those of arrival never fall.
func TestFramesOnLite04HaveTheirPayloadsTimestampsIfTheirCatalogSaysSo(t *testing.T) {
	for _, section := range []string{"video", "audio"} {
		for _, kind := range []string{"legacy", "unknown"} {
			t.Run(section+"/"+kind, func(t *testing.T) {
				r := newRig(t, nil)
				p := r.publish("ws", lite.V04)
				track := p.id
				source := receive(t, r.pullers)
				source.Pull("catalog.json")
				p.answer()
				catalog := fmt.Sprintf(`{%q:{"renditions":{"video":{"container":{"kind":%q}}}}}`, section, kind)
				p.send(p.id, 0, []byte(catalog))
				r.expect("begin 0", "frame "+catalog+" true", "end 0")
				if c := source.(contract.Voucher).Content("video"); c.MediaTime != (kind == "legacy") || c.Kind.String() != section {
					t.Fatalf("the core is told %+v", c)
				}

				first, earlier := quicvarint.Append(nil, 1e8), quicvarint.Append(nil, 1e8-10)
				if p.send(track, 1, first, earlier, nil); kind == "legacy" {
					r.expect("info 1000000", "begin 1", "frame "+string(first)+" true", "frame "+string(earlier)+" false", "frame  false", "end 1")
				} else {
					r.expect("begin 1", "frame "+string(first)+" true")
				}
			})
		}
	}
}
