package feeds

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// Sound trails its picture, so an outage can begin between the ends of their groups.
func TestTheSlatesSoundNeverGoesWithALivePicture(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"feed", "receiver"} {
		for _, phase := range []time.Duration{100 * ms, 340 * ms, 580 * ms, 1200 * ms} {
			t.Run(fmt.Sprint(fault, " ", phase), func(t *testing.T) {
				t.Parallel()
				withSlate(t, pal, func(st *station, sc *screen, _ func()) {
					st.backup.kill()
					st.encoder.soundLag = 600 * ms
					st.play(24*s + phase) // by when that pause no longer keeps the slate running
					if st.main.deaf = true; fault == "receiver" {
						st.main.kill()
					}
					st.play(10 * s)
					sc.want("main slate")
					sc.mu.Lock()
					defer sc.mu.Unlock()
					pictures, sounds := sc.got["video"], sc.got["audio"]
					for _, picture := range pictures {
						i := slices.IndexFunc(sounds, func(g showing) bool { return g.seq == picture.seq })
						// A receiver that lives has most of the sound.
						if picture.source == "main" && (i < 0 || sounds[i].jingles || fault == "feed" && sounds[i].source != "main") {
							t.Errorf("the picture %+v has none of its own sound: %+v", picture, sounds[max(i, 0)])
						}
					}
					first := slices.IndexFunc(pictures, func(g showing) bool { return g.source == "slate" })
					if slices.ContainsFunc(sounds, func(g showing) bool { return g.seq > pictures[first].seq && !g.jingles }) {
						t.Errorf("the slate is silent: %+v", sounds)
					}
				})
			})
		}
	}
}

func TestTheSoundOfASlateThatIsRunningNeverGoesWithALivePicture(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, "has the slate's sound")
	withSlate(t, pal, func(st *station, sc *screen, _ func()) {
		st.backup.kill()
		st.encoder.soundLag = 600 * ms // that pause starts the slate
		st.play(4*s + 340*ms)
		st.main.kill()
		st.play(10 * s)
		sc.mu.Lock()
		defer sc.mu.Unlock()
		for _, picture := range sc.got["video"] {
			if picture.source == "main" && slices.ContainsFunc(sc.got["audio"], func(g showing) bool { return g.seq == picture.seq && g.jingles }) {
				t.Errorf("the picture %+v has the slate's sound", picture)
			}
		}
	})
}
