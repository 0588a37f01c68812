package fanout

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

func TestPastsKeepWithinTheirMemory(t *testing.T) {
	memory := &pastMemory{limit: 5000}
	tracks := []*Track{{past: past{memory: memory}}, {past: past{memory: memory}}}
	fill := func() int64 {
		for i := range 20 {
			tracks[i%2].past.add(&media.Group{Size: 1000, Frames: []media.Frame{media.AppendFrame(nil, 0, []byte("\x00\x00\x00\x09moof."))}}, time.Time{})
		}
		return memory.held.Load()
	}
	for _, track := range tracks {
		if held := fill(); held != memory.limit {
			t.Errorf("they hold %d bytes", held)
		}
		track.dropPast()
	}
	if held := fill(); held != 0 {
		t.Errorf("tracks that have gone hold %d bytes", held)
	}
}
