package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

// A stock viewer asks again after `ended`, so the track's longest budget falls and rises.
func TestACueDoesNotComeAgainWhenALongBudgetReturnsAfterTheEnd(t *testing.T) {
	for age := 3 * time.Second; age < 8*time.Second; age += 500 * time.Millisecond {
		t.Run(fmt.Sprint(age), func(t *testing.T) {
			m := eventful(t)
			m.link("in1", "in2")
			m.clockError = 3 * time.Millisecond // so each path gives a cue another date
			main := m.airVideo("in1", "main", 0, programme{declared: byLibrary})
			m.view("video", media.DefaultBudget)
			s := m.view(catalog.CueTrack, 10*time.Second)
			m.add("far")
			m.link("far", "edge")
			m.watch("far", "news", catalog.CueTrack).watch.Set(1, 0, 10*time.Second) // its feeds keep the cues in the edge's cache
			m.run(10 * time.Second)
			main.cue(1, 40, 0)
			m.run(time.Second)
			main.cue(2, 41, 0)
			m.run(age - time.Second)
			main.leave(true)
			m.run(time.Second)
			s.watch.Set(1, media.DefaultBudget, media.DefaultBudget)
			m.run(500 * time.Millisecond)
			s.watch.Set(2, media.DefaultBudget, 10*time.Second)
			m.run(3 * time.Second)
			s.wantStory(t, "1 2")
		})
	}
}
