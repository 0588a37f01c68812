package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

func TestAnOldCaptionThatIsWrittenBeforeOrAfterTheMediasBacklogIsOld(t *testing.T) {
	pauseAfterCaptions(t, true)
}

func TestAFirstCaptionThatIsWrittenInTheMediasBacklogIsOld(t *testing.T) {
	pauseAfterCaptions(t, false)
}

func pauseAfterCaptions(t *testing.T, earlierOnes bool) {
	synctest.Test(t, func(t *testing.T) {
		p, u := &Publisher{}, &uplink{timing: true}
		video, _ := newTrack(p, TrackConfig{Name: "video", Timescale: 1, Period: time.Second})
		captions, _ := newTrack(p, TrackConfig{Name: "captions", Timescale: 1})
		write := func(track *Track, second uint64) *outgoing {
			g := &outgoing{seq: second, frames: make([]media.Frame, 1), timestamp: int64(second), begun: time.Now(), written: time.Now(), finished: true}
			track.groups = append(track.groups, g)
			track.keepTime(g)
			track.timetable.End()
			return g
		}
		for second := range uint64(10) {
			if write(video, second); earlierOnes {
				write(captions, second)
			}
			time.Sleep(time.Second)
		}
		time.Sleep(7 * time.Second)
		caption := write(captions, 10)
		write(video, 10)
		if age := u.birth(captions, caption).Age; age < 6*time.Second {
			t.Errorf("a caption from a backlog of 7 s is said to be %v old", age)
		}
		for second := uint64(11); second <= 17; second++ {
			write(video, second)
		}
		if age := u.birth(captions, write(captions, 11)).Age; age < 5*time.Second {
			t.Errorf("one that follows the media's backlog is said to be %v old", age)
		}
		for second := uint64(18); second < 21; second++ {
			time.Sleep(time.Second)
			write(video, second)
		}
		if age := u.birth(captions, write(captions, 12)).Age; age > time.Second {
			t.Errorf("one whose timestamps have lost time is said to be %v old", age)
		}
	})
}
