package admin

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/status"
)

func TestATakeIsRefusedUnlessViewersWillGetItsSource(t *testing.T) {
	const ms = time.Millisecond
	video := func(behind, delay time.Duration) health.Track {
		return health.Track{Name: "video", Video: true, Delay: delay, Count: health.Count{At: 1000, Period: 2 * time.Second, Slack: health.LeastSlack}.After(-behind)}
	}
	ownClock := func(k health.Track) []health.Track {
		k.Mark.Shift = time.Hour
		return []health.Track{k}
	}
	black := video(0, 0)
	black.Blank.By = 990
	sound, silence := health.Track{Name: "audio"}, health.Track{Name: "audio", Stalled: true}
	for name, c := range map[string]struct {
		main, backup, third []health.Track
		state               string // the backup's
		want                string // a part of the refusal or the warning
		refused             bool
	}{
		"in step":                     {backup: []health.Track{video(0, 0)}},
		"a little behind":             {backup: []health.Track{video(400*ms, 400*ms)}},
		"an encoder that is behind":   {backup: []health.Track{video(1200*ms, 0)}, want: "1.2 s behind main", refused: true},
		"an uplink that is slow":      {backup: []health.Track{video(0, 1700*ms)}, want: "1.7 s behind main", refused: true},
		"later keyframes of its own":  {backup: ownClock(video(1100*ms, 0))},
		"those, and a slow uplink":    {backup: ownClock(video(300*ms, 1700*ms)), want: "1.7 s behind main", refused: true},
		"far behind":                  {backup: []health.Track{video(4000*ms, 0)}, want: "off the air for 20 s", refused: true},
		"another count":               {backup: []health.Track{video(-time.Hour, 0)}, want: "3600 s ahead", refused: true},
		"another count, on the air":   {backup: []health.Track{video(-time.Hour, 0)}, state: "active", want: "misaligned"},
		"a third that is astray":      {backup: []health.Track{video(0, 0)}, third: []health.Track{video(-time.Hour, 0)}, want: "misaligned"},
		"stalled":                     {backup: []health.Track{{Name: "video", Video: true, Stalled: true}}, want: "not sending", refused: true},
		"black":                       {backup: []health.Track{black}, want: "backup is blank: video is black"},
		"a track silent on both":      {main: []health.Track{silence}, backup: []health.Track{silence, video(0, 0)}},
		"a track silent on the taken": {main: []health.Track{sound}, backup: []health.Track{silence, video(0, 0)}, want: "not sending audio"},
	} {
		now := time.Now()
		route := func(source, state string, tracks []health.Track) status.Route {
			return status.Route{Source: source, State: state, Hops: []string{"a"}, Recorded: now, Record: health.Record{Tracks: tracks, Entry: lineup.Entry{Manual: true}}.Encode()}
		}
		routes := []status.Route{route("main", "idle", append(c.main, video(0, 0))), route("backup", c.state, c.backup), route("third", "idle", c.third)}
		warnings, err := vetTake(describeChannel("news", facts{routes: routes}, nil, now), routes, "backup", now)
		if got := fmt.Sprint(warnings, err); (err != nil) != c.refused || !strings.Contains(got, c.want) || c.want == "" && warnings != nil {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestStatusSaysWhatOverrulesATake(t *testing.T) {
	take := status.Take{Source: "backup", Holder: "alice", Relay: "a", Version: 1}
	for want, first := range map[string]status.Route{
		"Viewers here have main":               {Source: "main", State: "active"},
		"failed over from source backup":       {Source: "main", Standing: status.Standing{Failed: "backup"}},
		"This relay failed over to source two": {Source: "two", Standing: status.Standing{Stays: "two"}},
	} {
		if _, got := describeChoice(facts{take: take, routes: []status.Route{first}}, lineup.Entry{Manual: true}); !strings.Contains(got, want) {
			t.Errorf("no %q in %q", want, got)
		}
	}
}
