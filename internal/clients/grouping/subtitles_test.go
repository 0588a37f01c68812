package grouping

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/fmp4"
)

func TestSubtitlesKeepTheirPicturesThroughAStep(t *testing.T) {
	const frame, first = 100 * time.Millisecond, 1000 * time.Second
	for _, step := range []time.Duration{0, -100 * time.Second, -2 * time.Second, 100 * time.Second} {
		s := &Source{times: &timeline{steps: steps{log: slog.New(slog.DiscardHandler)}}}
		s.subtitles.times = s.times
		var got []string
		for at := time.Duration(0); at < 20*time.Second; at += frame {
			input := first + at
			if at >= 10*time.Second {
				input += step
			}
			switch at {
			case 9 * time.Second:
				s.Subtitle(fmp4.Subtitle{Name: "eng", At: input + 2*time.Second, Text: "waiting"})
			case 10 * time.Second: // the picture with the step has been read, and not yet written
				s.Subtitle(fmp4.Subtitle{Name: "deu", At: input + 5*frame, Text: "new"})
			}
			pictures := []fmp4.Sample{{Track: pictureTrack, DTS: toTicks(input), Duration: uint32(toTicks(frame))}}
			s.times.steps.mend(pictures, time.Unix(1, 0).Add(at))
			for _, change := range fmp4.SubtitlesOf(s.subtitles.add(nil, pictures[0], false)) {
				got = append(got, fmt.Sprint(at, " ", change.At-first, " ", change.Text))
			}
		}
		if fmt.Sprint(got) != "[10.5s 10.5s new 11s 11s waiting]" {
			t.Errorf("with a step of %v: %q", step, got)
		}
	}
}

// A muxer may send teletext later than the picture of the same moment.
func TestASubtitleThatComesJustAfterItsGroupsLastPictureIsInThatGroup(t *testing.T) {
	knownbug.Always(t, `the subtitle for 1.9s went with the picture of 2.1s`)
	s := &Source{times: &timeline{}}
	s.subtitles.times = s.times
	for at := time.Duration(0); at < 3*time.Second; at += 100 * time.Millisecond {
		if at == 2100*time.Millisecond {
			s.Subtitle(fmp4.Subtitle{At: 1900 * time.Millisecond, Text: "late"})
		}
		picture := fmp4.Sample{Track: pictureTrack, DTS: toTicks(at), Duration: wrapRate / 10}
		if changes := fmp4.SubtitlesOf(s.subtitles.add(nil, picture, at%(2*time.Second) == 0)); len(changes) > 0 && at > 2*time.Second {
			t.Errorf("the subtitle for %v went with the picture of %v", changes[0].At, at)
		}
	}
}

func TestSubtitlesGoOnWhileTheFirstPictureIsDead(t *testing.T) {
	inStudio(t, func(s *studio) {
		first := s.addPicture()
		s.ListSubtitles([]string{"eng"})
		s.Subtitle(fmp4.Subtitle{Name: "eng", At: time.Second, Text: "one"})
		s.add("video1", fmp4.Description{ID: 3, Timescale: first.Timescale, Codec: first.Codec})
		s.Subtitle(fmp4.Subtitle{Name: "eng", At: 2 * time.Second, Text: "two"})
		for _, track := range []*sourceTrack{s.tracks[1], s.tracks[0]} {
			q := track.out.subtitles
			if fmt.Sprint(q.listed()) != "[eng]" {
				t.Fatalf("%s lists %v", track.out.name, q.listed())
			}
			picture := fmp4.Sample{Track: pictureTrack, DTS: toTicks(2 * time.Second), Duration: 3600}
			if got := fmp4.SubtitlesOf(q.add(nil, picture, true)); len(got) != 2 {
				t.Errorf("%s has %v", track.out.name, got)
			}
		}
	})
}
