package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/media"
)

// The edge's only viewer has the audio, which stops. A stock viewer leaves when told, and waits for an announcement.
func TestAStoppedTrackDoesNotHideALiveChannel(t *testing.T) {
	for name, c := range map[string]struct {
		stops []string
		want  []bool
	}{
		"the video flows":     {[]string{"audio"}, []bool{true, false, true, false, true}},
		"the video stops too": {[]string{"audio", "video"}, []bool{true, false, true}},
	} {
		t.Run(name, func(t *testing.T) {
			m := pair(t)
			e := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {declared: true}, "audio": {declared: true}})
			for track := range e.tracks {
				e.Declare(track, media.Declaration{Period: 2 * time.Second, Whole: true})
			}
			m.run(time.Second)
			var told []bool
			m.each = append(m.each, func() { told = slices.Compact(append(told, m.at("edge").announced["news"])) })
			s := m.watch("edge", "news", "audio")
			m.run(9 * time.Second)
			for _, track := range c.stops {
				e.tracks[track].pulled = false
			}
			if m.run(10 * time.Second); s.now != port.Unavailable {
				t.Fatalf("signals: %v", s.signals)
			}
			s.watch.Close(m.now)
			if m.run(6 * time.Second); m.at("edge").announced["news"] != (len(c.stops) == 1) {
				t.Errorf("while the audio is stopped, announcements: %v", told)
			}
			for _, track := range c.stops {
				e.Pull(track)
			}
			if m.run(10 * time.Second); !slices.Equal(told, c.want) {
				t.Errorf("announcements: %v, want %v", told, c.want)
			}
		})
	}
}
