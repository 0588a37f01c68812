package hls

import (
	"testing"

	"github.com/hitless/hitless/internal/format/catalog"
)

func TestAStillPictureDoesNotLowerTheRatesInTheIndex(t *testing.T) {
	const moving = 2_500_000
	for _, declared := range []int64{0, moving} {
		var m meter
		h := &header{Rendition: catalog.Rendition{Width: 1280, Height: 720, Framerate: 30, Bitrate: declared}}
		for _, scene := range []struct {
			name                    string
			segments, rate, percent int // of the bytes that are the keyframe's
		}{
			{"a test card", 100, moving / 4, 90}, {"the programme's start", 2, moving, 15}, {"the programme", 10, moving, 15},
			{"a slide", 300, moving / 4, 90}, {"a slide with a ticker", 300, moving / 3, 50}, {"the programme again", 1, moving, 15},
		} {
			for range scene.segments {
				s, size := &segment{header: h, duration: period}, scene.rate/4
				s.setBody(make([]byte, size*scene.percent/100), make([]byte, size*(100-scene.percent)/100))
				m.add(s, period)
			}
			if peak, average := m.rates(h); average < moving*9/10 || average > peak || peak > moving*5/4 {
				t.Errorf("after %s, with %d declared: a peak of %d, and an average of %d", scene.name, declared, peak, average)
			}
		}
	}
}
