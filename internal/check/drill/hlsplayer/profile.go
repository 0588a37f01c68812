package hlsplayer

import (
	"time"

	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// Profile is how one kind of player behaves. The figures are those of hls.js 1.7 and Shaka 5.3.
type Profile struct {
	shaka    bool
	holdBack int // target durations from the end of the first playlist to where it starts
	// A request times out with no first byte, with no further one, or with no last.
	firstByte, nextByte, lastByte time.Duration
	// How often hls.js asks again for a picture's playlist, and for a segment, before it leaves a pathway.
	lists, segments retries
}

type retries struct{ timeouts, errors int }

// ProfileOf returns a player with its defaults or, if tuned, with the settings that docs/hls.md gives for a relay that goes silent.
func ProfileOf(name string, tuned bool) Profile {
	p := Profile{holdBack: 3, firstByte: 10 * time.Second, nextByte: 20 * time.Second, lastByte: 20 * time.Second, lists: retries{2, 2}, segments: retries{4, 6}}
	if name == scenario.Shaka {
		p = Profile{shaka: true, holdBack: 3, firstByte: 10 * time.Second, nextByte: 5 * time.Second, lastByte: 30 * time.Second}
	}
	if tuned {
		p.firstByte, p.lists, p.segments = 1500*time.Millisecond, retries{0, 2}, retries{0, 2}
	}
	if tuned && p.shaka {
		p.holdBack = 4
	}
	return p
}
