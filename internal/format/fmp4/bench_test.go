package fmp4

import (
	"io"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// BenchmarkGroup is what publish and watch do to a group of 60 frames.
func BenchmarkGroup(b *testing.B) {
	for name, size := range map[string]int{"3Mbit": 12_500, "120Mbit": 500_000} {
		track := &Track{ID: 1, Timescale: 90_000, Codec: &codecs.Opus{ChannelCount: 2}}
		frames, data := make([][]byte, 60), make([]byte, size)
		fragment := func() {
			for i := range frames {
				frames[i], _ = Fragment(1, Sample{Track: track, DTS: int64(i) * 3000, Duration: 3000, Data: data})
			}
		}
		b.Run("publish/"+name, func(b *testing.B) {
			for b.Loop() {
				fragment()
			}
		})
		b.Run("watch/"+name, func(b *testing.B) {
			fragment()
			w, err := NewWriter(io.Discard, track)
			for err == nil && b.Loop() {
				err = w.WriteGroup(0, track, frames)
			}
			if err != nil {
				b.Fatal(err)
			}
		})
	}
}
