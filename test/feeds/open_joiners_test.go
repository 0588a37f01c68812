package feeds

import (
	"testing"
	"time"

	"github.com/hitless/hitless/client"
)

// joinsAtOnce reports whether a joiner with a long budget, at an edge that nobody watched, gets the newest of a track's groups of 6 s.
func joinsAtOnce(t *testing.T, step uint64) (atOnce bool) {
	const period, frames = 6 * s, 30
	unwatched(t, 2*s, func(st *station) {
		p, err := client.NewPublisher(client.PublisherConfig{Mesh: st.sites[0].mesh("steps"), Channel: "steps", Source: "main"})
		st.must(err)
		defer p.Abort()
		track, err := p.AddTrack(client.TrackConfig{Name: "video"})
		st.must(err)
		join := func(at *site) (*client.Watcher, <-chan uint64) {
			w, err := client.NewWatcher(client.WatcherConfig{Mesh: at.mesh("joiner")})
			st.must(err)
			sub, err := w.Subscribe("steps", "video", client.SubscribeOptions{Budget: 20 * s, Age: client.AtOnce})
			st.must(err)
			got := make(chan uint64, 10)
			go func() {
				for event, err := sub.Next(st.t.Context()); err == nil; event, err = sub.Next(st.t.Context()) {
					if g, ok := event.(*client.Group); ok {
						got <- g.Seq
					}
				}
			}()
			return w, got
		}
		sent := 0
		sendUntil := func(until time.Duration) {
			for ; time.Duration(sent)*period/frames < until; sent++ {
				if sent%frames == 0 {
					st.must(track.Begin(step * uint64(1000+sent/frames)))
				}
				st.must(track.Write((time.Duration(sent) * period / frames).Microseconds(), []byte("picture")))
				if st.play(period / frames); (sent+1)%frames == 0 {
					st.must(track.Finish())
				}
			}
		}
		elsewhere, _ := join(st.sites[0])
		defer elsewhere.Close()
		sendUntil(4*period + 2*s)
		joiner, got := join(st.sites[2])
		defer joiner.Close()
		sendUntil(4*period + 4*s)
		atOnce = len(got) > 0 && <-got == step*1003
	})
	return atOnce
}

// See journal/bugs/long-budgets-lose-fresh-groups.md.
func TestAJoinerWithALongBudgetStartsAtOnceWhateverTheStepOfTheNumbers(t *testing.T) {
	t.Parallel()
	t.Run("by one", func(t *testing.T) {
		if !joinsAtOnce(t, 1) {
			t.Error("it waited for the next group")
		}
	})
	t.Run("in milliseconds", func(t *testing.T) {
		showsIn(t, func() bool { return !joinsAtOnce(t, 6000) })
	})
}

// The source has been silent for 5 s, so its newest group is fresh only for a long budget.
func TestAJoinerWithALongBudgetGetsTheNewestGroupDuringAStall(t *testing.T) {
	showsIn(t, func() (waits bool) {
		unwatched(t, 2*s, func(st *station) {
			long := client.SubscribeOptions{Budget: 20 * s}
			elsewhere := st.newScreenWith(st.sites[0], long)
			defer elsewhere.close()
			st.play(26 * s)
			st.main.deaf = true
			st.play(5 * s)
			sc := st.newScreenWith(st.sites[2], long)
			defer sc.close()
			st.play(2 * s)
			waits = sc.sources("video")[elsewhere.latest()] == ""
		})
		return waits
	})
}
