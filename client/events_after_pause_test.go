package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

func TestAnOldCaptionThatIsWrittenBeforeTheMediasBacklogIsOld(t *testing.T) {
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
			write(video, second)
			write(captions, second)
			time.Sleep(time.Second)
		}
		time.Sleep(7 * time.Second)
		caption := write(captions, 10)
		write(video, 10)
		if age := u.birth(captions, caption).Age; age < 6*time.Second {
			t.Errorf("a caption from a backlog of 7 s is said to be %v old", age)
		}
	})
}
