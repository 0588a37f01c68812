package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

func TestEventsAreKeptForTheBudgetAndAreAsLateAsTheMedia(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, u := &Publisher{}, &uplink{timing: true}
		video, _ := newTrack(p, TrackConfig{Name: "video", Timescale: 1, Period: time.Second})
		cues, _ := newTrack(p, TrackConfig{Name: "scte35"})
		write := func(track *Track, seq uint64) *outgoing {
			g := &outgoing{seq: seq, frames: make([]media.Frame, 1), timestamp: int64(seq), begun: time.Now(), written: time.Now(), finished: true}
			track.groups = append(track.groups, g)
			track.keepTime(g)
			track.timetable.End()
			track.expire(time.Now())
			return g
		}
		for second := range uint64(10) {
			write(video, second)
			write(cues, second)
			time.Sleep(time.Second)
		}
		if first, ok := u.firstEvent(cues); !ok || first != 7 {
			t.Errorf("a new relay is offered events from %d (%v), want 7", first, ok)
		}
		time.Sleep(7 * time.Second)
		write(video, 10)
		if age := u.birth(cues, write(cues, 10)).Age; age < 6*time.Second {
			t.Errorf("a cue from a backlog of 7 s is said to be %v old", age)
		}
	})
}
