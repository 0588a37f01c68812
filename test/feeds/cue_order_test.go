package feeds

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/catalog"
)

// Another viewer's long budget has the ingresses keep those cues.
func TestAJoinerWithALongBudgetGetsPastCuesInOrder(t *testing.T) {
	t.Parallel()
	for at := range 2 {
		onAir(t, pal, usualStart, func(st *station) {
			_, err := st.viewer.watcher.Subscribe("tv", catalog.CueTrack, client.SubscribeOptions{Sparse: true, Budget: 16 * s})
			st.must(err)
			for id := range uint32(8) {
				st.announce(id, s)
				st.play(s)
			}
			w, err := client.NewWatcher(client.WatcherConfig{Mesh: st.sites[at].mesh("joiner")})
			st.must(err)
			defer w.Close()
			sub, err := w.Subscribe("tv", catalog.CueTrack, client.SubscribeOptions{Sparse: true, Budget: 9 * s})
			st.must(err)
			got := make(chan int64, 16)
			go func() {
				defer close(got)
				for event, err := sub.Next(st.t.Context()); err == nil; event, err = sub.Next(st.t.Context()) {
					if g, ok := event.(*client.Group); ok {
						got <- g.Frames[0].Timestamp
					}
				}
			}()
			st.play(2 * s)
			w.Close()
			var times []int64
			for at := range got {
				times = append(times, at)
			}
			if len(times) != 8 || !slices.IsSorted(times) {
				t.Errorf("at relay %d the cues came as %v", at, times)
			}
		})
	}
}

// The standby takes the step for a restart of the sender, until a backlog follows.
func TestACueInABacklogThatBeginsWithAStepComesOnce(t *testing.T) {
	each(t, []time.Duration{-100 * s, 100 * s}, func(st *station, by time.Duration) {
		st.announce(1, s)
		cues := st.viewer.collect("tv", catalog.CueTrack)
		st.play(4 * s)
		st.backup.skew = 6 * s
		st.encoder.step(by)
		st.play(5 * s)
		st.main.announceAhead(2, 3*s)
		ticks, picture := st.encoder.picture.Track.Ticks, st.encoder.next()
		st.play(s)
		st.backup.skew = 0
		for i := range st.backup.coming {
			st.backup.coming[i].at = st.now()
		}
		for len(st.backup.coming) > 0 && st.backup.coming[0].PTS() < picture {
			st.backup.take(st.backup.coming[0].Sample)
			st.backup.coming = st.backup.coming[1:]
		}
		st.backup.cue(2, ticks(picture+3*s), ticks(picture))
		st.play(12 * s)
		if got := cues(); len(got) != 2 {
			st.t.Errorf("%d cues came, of 2", len(got))
		}
	})
}

// Only the main source has seen how much notice the feed gives, so the standby takes the cue to have the old times.
func TestAFirstCueAtAStepForwardComesOnce(t *testing.T) {
	each(t, []time.Duration{2 * s, 4 * s, 5 * s, 9 * s}, func(st *station, by time.Duration) {
		st.announce(1, 3*s)
		cues := st.viewer.collect("tv", catalog.CueTrack)
		st.backup.kill()
		st.play(4 * s)
		st.backup.start()
		st.play(8*s + by/5)
		ticks, picture := st.encoder.picture.Track.Ticks, st.encoder.next()
		for _, r := range []*receiver{st.main, st.backup} {
			r.cue(2, ticks(picture+by+3*s), ticks(picture-40*ms))
		}
		st.encoder.step(by)
		st.play(15 * s)
		if got := cues(); len(got) != 2 || got[1].Frames[0].Timestamp != ticks(picture+3*s) {
			st.t.Errorf("%d cues came, of 2; the last is at %d, for %d", len(got), got[len(got)-1].Frames[0].Timestamp, ticks(picture+3*s))
		}
	})
}
