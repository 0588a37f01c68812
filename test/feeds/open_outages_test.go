package feeds

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

// These show bugs that journal/known-issues.md lists, as those of open_cutter_test.go do.

// showsIn runs a story that reports whether it met its bug, and says so only if nothing else is wrong.
func showsIn(t *testing.T, story func() bool) {
	t.Helper()
	t.Parallel()
	knownbug.Always(t, `the story has met its bug`)
	if story() && !t.Failed() {
		t.Error("the story has met its bug")
	}
}

func TestALoneSourcesSlowOpeningBacklogIsNotServedAsLive(t *testing.T) {
	showsIn(t, func() (stale bool) {
		fromTheStart(t, pal, usualStart, func(st *station) {
			st.backup.kill()
			st.main.stall(6*s, 1.08)
			st.viewer.excuse(0, st.now()+4*s)
			st.play(10 * s)
			st.viewer.mu.Lock()
			defer st.viewer.mu.Unlock()
			stale = slices.ContainsFunc(st.viewer.got["video"], func(g group) bool { return g.came-g.from > media.DefaultBudget+2*s })
		})
		return stale
	})
}

func TestASlateThatRestartsInAnOutageKeepsEveryRendition(t *testing.T) {
	showsIn(t, func() (dark bool) {
		fromTheStart(t, pal, usualStart, func(st *station) {
			st.viewer.excuse(0, time.Hour)
			st.backup.kill()
			st.main.rung = &rung{track: st.encoder.picture.Track.As(3, 90000)}
			st.play(10 * s)
			stop := st.startSlate(st.sites[1])
			sc := st.newScreen(st.sites[2], "video1")
			defer sc.close()
			st.play(8 * s)
			st.main.kill()
			st.play(8 * s)
			sc.want("main slate", "video", "video1")
			stop()
			st.play(time.Minute)
			defer st.startSlate(st.sites[1])()
			st.play(20 * s)
			sc.mu.Lock()
			defer sc.mu.Unlock()
			plays := func(track string) bool {
				last := sc.got[track][len(sc.got[track])-1]
				return last.source == client.Slate && st.now()-last.at < 3*s
			}
			dark = plays("video") && !plays("video1")
		})
		return dark
	})
}

func TestARelayThatRestartsKeepsTheSegmentsOfItsLoneSource(t *testing.T) {
	showsIn(t, func() (lost bool) {
		onAir(t, pal, usualStart, func(st *station) {
			st.viewer.excuse(0, time.Hour)
			st.backup.kill()
			ingress, edge := st.sites[0], st.sites[2]
			edge.playlist("video.list.m3u8")
			st.play(12 * s)
			st.main.kill()
			ingress.kill()
			ingress.start()
			st.main.start()
			st.play(5 * s)
			ingress.playlist("video.list.m3u8")
			for _, segment := range edge.playlist("video.list.m3u8").Segments {
				lost = lost || !segment.Gap && ingress.getHLS(segment.URI).Code == http.StatusNotFound
			}
		})
		return lost
	})
}

// The wait for a backlog's next fragment leaves no time for the pair's skew, which is not yet measured.
func TestAWaitingViewerGetsTheFirstGroupOfAPairsFragmentsOfAGOP(t *testing.T) {
	showsIn(t, func() (lost bool) {
		fromTheStart(t, pal, usualStart, func(st *station) {
			st.main.byGOP, st.backup.byGOP = true, true
			st.play(10 * s)
			st.viewer.mu.Lock()
			defer st.viewer.mu.Unlock()
			lost = lacksPicture(s)(st.viewer)
		})
		return lost
	})
}

func TestASourceThatIsSilentForAThirdOfASecondKeepsItsGroup(t *testing.T) {
	showsIn(t, func() (cut bool) {
		onAir(t, pal, usualStart, func(st *station) {
			sc := st.newScreenWith(st.sites[2], client.SubscribeOptions{Early: true})
			defer sc.close()
			st.play(9880 * ms)
			st.main.stall(330*ms, 1000)
			st.play(4 * s)
			sc.mu.Lock()
			defer sc.mu.Unlock()
			cut = slices.ContainsFunc(sc.got["video"], func(g showing) bool { return g.source == "cut" })
		})
		return cut
	})
}
