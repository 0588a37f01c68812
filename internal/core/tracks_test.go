package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

func TestEveryTrackLeavesASourceThatFailsOnOne(t *testing.T) {
	m := pair(t)
	encode := func(relay, name string, cost uint32) *encoder {
		e := m.encode(relay, "news", name, cost, map[string]*encoded{"video": {declared: true}, "audio": {declared: true}})
		for track := range e.tracks {
			e.Declare(track, media.Declaration{Period: 2 * time.Second, Whole: true})
		}
		return e
	}
	main := encode("in1", "main", 0)
	encode("in2", "backup", 10)
	m.run(time.Second)
	screens := map[string]*screen{"video": m.watch("edge", "news", "video"), "audio": m.watch("edge", "news", "audio")}
	expect := func(after time.Duration, source string) {
		t.Helper()
		m.run(after)
		for track, s := range screens {
			if got := s.groups[len(s.groups)-1].Source; got != source || s.skipped() > 0 {
				t.Fatalf("at %v, %s comes from %s and has skipped %d", m.clock(), track, got, s.skipped())
			}
		}
	}
	expect(10*time.Second, "main")
	main.tracks["video"].pulled = false
	expect(14*time.Second, "backup") // the audio moves with no hurry, after a trial
	main.Pull("video")
	expect(30*time.Second, "main")
}
