package hls

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

func TestAnotherSourcesPastIsTakenOnlyAsFarAsItFits(t *testing.T) {
	type made struct {
		track  fmp4.Description
		run    fmp4.Run
		seq    media.Seq
		start  time.Duration
		behind time.Duration
		seam   fmp4.Seam
	}
	for name, change := range map[string]func(*made){
		"another language":      func(m *made) { m.track.Language = "fra" },
		"another format":        func(m *made) { m.track.Codec = mpegHeader(48000, 2).mp4.Codec },
		"another period":        func(m *made) { m.run.Period /= 2 },
		"other times":           func(m *made) { m.start -= time.Second },
		"an older count":        func(m *made) { m.behind = 3 * time.Second },
		"an encoder of its own": func(m *made) { m.run.ID, m.seam.OwnClock = 2, true },
		"a number left out":     func(m *made) { m.seq-- },
	} {
		synctest.Test(t, func(t *testing.T) {
			var groups []*media.Group
			for seq := media.Seq(101); seq <= 105; seq++ {
				m := made{fmp4.Description{ID: 1, Timescale: 48000, Codec: testTrack.Codec, Language: "eng"}, runFrom(1, 100), seq, time.Duration(seq) * period, 0, fmp4.Seam{}}
				if seq == 101 {
					change(&m)
				}
				track := must(fmp4.NewTrack(m.track))
				first := fmp4.Sample{Track: track, DTS: track.Ticks(m.start), Duration: 95000, Key: true, Data: []byte{0}}
				frame := must(fmp4.Fragment(1, first, fmp4.Sample{Track: track, Duration: 1000, Key: true, Data: []byte{0}}))
				frame = fmp4.WithSeam(fmp4.WithRun(fmp4.WithInit(frame, must(fmp4.Init(track))), m.run), m.seam)
				born := time.Now().Add(time.Duration(seq)*period - m.behind)
				groups = append(groups, &media.Group{Seq: m.seq, Born: born, Frames: []media.Frame{media.AppendFrame(nil, 0, frame)}})
			}
			if got := leadingTo(readAlone(groups[3]), groups); len(got) != 2 || got[0].Seq != 102 {
				t.Errorf("with %s in 101, %d groups lead to 104", name, len(got))
			}
		})
	}
}

// sourceless is a mesh that notes whether it was asked for a channel's sources.
type sourceless struct {
	Mesh
	asked *bool
}

func (m sourceless) Sources(string) []string {
	*m.asked = true
	return nil
}

func TestNoSourcesPastIsFetchedJustAfterATakeOfTheSlate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sample := fmp4.Sample{Track: testTrack, Duration: 96000, Key: true, Data: []byte{0}}
		frame := fmp4.WithRun(fmp4.WithInit(must(fmp4.Fragment(1, sample)), must(fmp4.Init(testTrack))), runFrom(1, 0))
		for _, followsTake := range []bool{false, true} {
			asked := false
			edge := hubEdge{Mesh: sourceless{asked: &asked}}
			edge.before(&media.Group{Born: time.Now(), FollowsTake: followsTake, Frames: []media.Frame{media.AppendFrame(nil, 0, frame)}}, "news", "video", time.Minute, nil)
			equal(t, asked, !followsTake)
		}
	})
}
