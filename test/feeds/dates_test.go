package feeds

import (
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// wantRisingDates watches a track with an HLS player's long budget. What it returns fails the test if a group's date has gone back.
func (st *station) wantRisingDates(track string) (check func()) {
	w, err := client.NewWatcher(client.WatcherConfig{Mesh: st.sites[2].mesh("player")})
	st.must(err)
	sub, err := w.Subscribe("tv", track, client.SubscribeOptions{Budget: 14 * s})
	st.must(err)
	done := make(chan []time.Time)
	go func() {
		var dates []time.Time
		for event, err := sub.Next(st.t.Context()); err == nil; event, err = sub.Next(st.t.Context()) {
			if g, ok := event.(*client.Group); ok {
				dates = append(dates, fmp4.RunOf(g.Frames[0].Payload).Origin.Add(media.TimeOf(g.Frames[0].Timestamp, g.Timescale)))
			}
		}
		done <- dates
	}()
	return func() {
		w.Close()
		dates := <-done
		for i, date := range dates[1:] {
			if !date.After(dates[i]) {
				st.t.Errorf("the dates go from %v to %v", dates[i].Sub(st.start), date.Sub(st.start))
			}
		}
	}
}

// A step in the first moments of the backlog looks like a restart of the sender.
func TestDatesRiseThroughAPauseOverAStep(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		onAir(t, pal, usualStart, func(st *station) {
			defer st.wantRisingDates("video")()
			st.backup.kill()
			st.play(4*s + d.upTo(2*s))
			lasts := 5*s + d.upTo(5*s)
			before := d.upTo(lasts)
			t.Logf("at %v the publisher pauses for %v, and the feed steps %v into that", st.now(), lasts, before)
			st.viewer.excuse(st.now()-2*s, time.Hour)
			st.main.skew = lasts
			st.main.catchUp(before, 1e9)
			st.encoder.step(-100 * s)
			st.main.catchUp(st.main.skew, 1e9)
			st.play(12 * s)
		})
	})
}

// watchAlso starts another viewer of a track. What it returns ends that, and gives its groups.
func (st *station) watchAlso(track string) func() []*client.Group {
	w, err := client.NewWatcher(client.WatcherConfig{Mesh: st.sites[2].mesh("other")})
	st.must(err)
	groups := (&viewer{st: st, watcher: w}).collect("tv", track)
	return func() []*client.Group {
		w.Close()
		return groups()
	}
}

func TestLockedEncodersOnRTMPGiveAPictureOneDate(t *testing.T) {
	each(t, []time.Duration{-400 * ms, 400 * ms}, func(st *station, lag time.Duration) {
		st.drift(lag)
		st.backup.kill()
		st.play(3 * s)
		pairings[0].start(st)
		st.play(8 * s)
		groups := st.watchAlso("video")
		st.play(4 * s)
		st.main.kill()
		st.play(6 * s)
		got := groups()
		if first, last := fmp4.RunOf(got[0].Frames[0].Payload), fmp4.RunOf(got[len(got)-1].Frames[0].Payload); !first.Origin.Equal(last.Origin) {
			st.t.Errorf("the dates move by %v at the failover", last.Origin.Sub(first.Origin))
		}
	})
}
