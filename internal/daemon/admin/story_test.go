package admin

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/status"
)

// A moment is how a relay looks at a tick, some time after the last.
type moment struct {
	after time.Duration
	relay fakeRelay
}

func TestEventsSayWhatHappenedBetweenTwoLooks(t *testing.T) {
	source := func(connection int64, record health.Record) moment {
		backup := status.Route{Channel: "c", Source: "backup", Hops: []string{"b"}, Record: record.Encode(), Connected: time.Unix(connection, 0)}
		return moment{lookEvery, fakeRelay{routes: []status.Route{sourceOf("c", "main", "a", false), backup}, topology: route.Topology{Relays: []route.Relay{{Name: "b"}}}}}
	}
	tracks := func(audioStalled, videoStalled bool) health.Record {
		return health.Record{Tracks: []health.Track{{Name: "audio", Stalled: audioStalled}, {Name: "video", Video: true, Stalled: videoStalled}}}
	}
	peer := func(after time.Duration, life uint64) moment {
		return moment{after, fakeRelay{topology: route.Topology{Relays: []route.Relay{{Name: "b", Life: life}}}}}
	}
	alone := func(after time.Duration) moment {
		return moment{after, fakeRelay{topology: route.Topology{Lost: []string{"b"}}}}
	}
	const went, came, paused = "Source backup at b has gone.", "Source backup at b has connected.", "This relay was paused, or starved of CPU, for 9s."
	for name, c := range map[string]struct {
		moments []moment
		want    []string
	}{
		"a source restarts at once": {[]moment{source(1, tracks(false, false)), source(2, tracks(false, false))}, []string{went, came}},
		"a stalled source restarts with no input": {
			[]moment{source(1, tracks(true, true)), source(2, health.Record{Waiting: true})},
			[]string{"Source backup at b has stalled on audio, video.", went, came},
		},
		"a second track stalls": {
			[]moment{source(1, tracks(true, false)), source(1, tracks(true, true)), source(1, tracks(false, false))},
			[]string{"Source backup at b has stalled on audio.", "Source backup at b has stalled on audio, video.", "Source backup at b is sending again, after 1s."},
		},
		"a relay restarts at once": {[]moment{peer(0, 1), peer(lookEvery, 2)}, []string{"A new process has started as relay b."}},
		"this relay is paused":     {[]moment{peer(0, 1), alone(9 * time.Second), peer(time.Second, 1), peer(time.Second, 1), peer(time.Second, 1)}, []string{paused}},
		"its peer dies meanwhile": {
			[]moment{peer(0, 1), alone(9 * time.Second), alone(time.Second), alone(time.Second), alone(time.Second)},
			[]string{paused, "Relay b is unreachable."},
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			o := observer{server: server{process: func() Process { return Process{} }}, history: NewHistory(slog.New(slog.DiscardHandler)), ticked: time.Now()}
			for _, m := range c.moments {
				time.Sleep(m.after)
				m.relay.ready = true
				o.relay = m.relay
				o.tick(time.Now())
			}
			var got []string
			for _, e := range o.history.since(time.Time{}, "c")[1:] {
				got = append(got, e.Text)
			}
			if diff := cmp.Diff(c.want, got); diff != "" {
				t.Errorf("%s:\n%s", name, diff)
			}
		})
	}
}
