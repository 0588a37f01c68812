package probe

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// Relays serve only CMAF as HLS, so a channel that HLS viewers may watch has each frame as the one sample of a fragment.

var (
	sound = &codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 48_000, ChannelConfig: 2}}
	// These are the shortest parameter sets for 720p.
	picture = &codecs.H264{SPS: []byte{0x67, 0x42, 0x00, 0x1f, 0xe9, 0x00, 0xa0, 0x0b, 0x72}, PPS: []byte{0x68, 0xce, 0x38, 0x80}}
)

// Header describes a track of such a channel. It counts in microseconds.
func Header(c *plan.Channel, track string) *fmp4.Track {
	h := &fmp4.Track{ID: 1, Timescale: uint32(time.Second / time.Microsecond), Codec: picture, Bitrate: int64(cmp.Or(c.Bitrates[track], c.Bitrate))}
	if plan.IsSound(track) {
		h.Codec = sound
	}
	return h
}

// IsSilence reports whether a segment is what a relay lists in place of sound that it lacks.
func IsSilence(c *plan.Channel, track string, segment []byte) bool {
	silent, _ := Header(c, track).SilentFrame(nil)
	only := len(silent) > 0 && eachData(segment, func([]byte) {})
	eachData(segment, func(data []byte) {
		for ; only && len(data) > 0; data = data[min(len(silent), len(data)):] {
			only = len(data) >= len(silent) && string(data[:len(silent)]) == string(silent)
		}
	})
	return only && len(segment) > 0
}

// FirstLabel returns that of the first frame in some fragments, or the zero Label.
func FirstLabel(fragments []byte) (l Label) {
	found := false
	eachData(fragments, func(data []byte) {
		if !found && len(data) >= labelSize {
			l, found = parse(data), true
		}
	})
	return l
}

// fragments checks the frames in some fragments. A relay may have put a whole group in one.
func (c *Check) fragments(b []byte) {
	whole := eachData(b, func(data []byte) {
		for len(data) > 0 && c.flaw == "" {
			size := len(data)
			if size >= labelSize {
				size = min(size, c.channel.FrameSizeIn(c.track, int(parse(data).Group), c.frames))
			}
			c.frame(data[:size])
			data = data[size:]
		}
	})
	if !whole && c.flaw == "" {
		c.flaw = "an MP4 box is cut short"
	}
}

// eachData yields the body of each mdat box, and reports whether all boxes were whole. A full parser would take most of a viewer's CPU.
func eachData(b []byte, use func([]byte)) bool {
	const head = 8
	for len(b) >= head {
		size := int(binary.BigEndian.Uint32(b))
		if size < head || size > len(b) {
			return false
		}
		if string(b[4:head]) == "mdat" {
			use(b[head:size])
		}
		b = b[size:]
	}
	return len(b) == 0
}
