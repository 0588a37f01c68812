package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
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
			if m.run(10 * time.Second); s.now != contract.Unavailable {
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

// A stock player subscribes again only when the channel is announced anew.
func TestAChannelIsAnnouncedAnewWhenItsCountRestartsWithNoOutage(t *testing.T) {
	for _, says := range []bool{false, true} {
		for _, away := range []time.Duration{0, 2 * time.Second} {
			m := pair(t)
			e := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {declared: true}})
			m.run(time.Second)
			var told []bool
			m.each = append(m.each, func() { told = slices.Compact(append(told, m.at("edge").announced["news"])) })
			s := m.watch("edge", "news", "video")
			m.run(15 * time.Second)
			e.recounts = says
			e.leave(false)
			m.run(away)
			m.start = m.now // the encoder's clock, by which it numbers its groups
			m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {declared: true}})
			if m.run(30 * time.Second); !slices.Equal(told, []bool{true, false, true}) {
				t.Errorf("away for %v, and says so %v: announcements %v, after the signals %v", away, says, told, s.signals)
			}
		}
	}
}
