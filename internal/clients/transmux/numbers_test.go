package transmux

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/format/elementary"
)

func TestAStreamsNameGoesByItsNumberAndNotByWhenItComes(t *testing.T) {
	for want, languages := range map[string][]string{
		"[audio audio1 audio2]":        nil,
		"[audio audio-deu audio1]":     {"eng", "deu"},
		"[audio audio-eng audio-eng1]": {"eng", "eng", "eng"},
	} {
		for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}, {1, 2, 0}} {
			var sounds, pictures [3]string
			_, _ = record(0, func(f *Feed) error {
				for _, n := range order {
					sounds[n], pictures[n] = f.AddAudio(n, elementary.AAC, languages...).track.name, f.AddVideo(n, elementary.H264).track.name
				}
				return nil
			})
			if fmt.Sprint(sounds) != want || fmt.Sprint(pictures) != "[video video1 video2]" {
				t.Errorf("in the order %v, the names are %v and %v, want %s", order, sounds, pictures, want)
			}
		}
	}
}
