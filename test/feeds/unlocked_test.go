package feeds

import (
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/catalog"
)

// startOwnEncoder gives the receiver an encoder that shares no clock with the other, and has its first keyframe now.
func (r *receiver) startOwnEncoder(first time.Duration) {
	r.ownEncoder()
	r.start()
	r.encoder.start(first)
}

func TestAStandbyWithItsOwnKeyframesMovesNobody(t *testing.T) {
	each(t, []time.Duration{900 * ms, 1100 * ms, 1300 * ms}, func(st *station, into time.Duration) {
		st.backup.kill()
		st.play(24*s + into)
		st.backup.startOwnEncoder(fromStart)
		st.play(24 * s)
		st.viewer.wantOnly("main", 12*s)
	})
}

func TestEncodersThatRestartInTurnWithLaterKeyframesStayLive(t *testing.T) {
	each(t, []time.Duration{880 * ms, -800 * ms}, func(st *station, later time.Duration) {
		for n, r := range []*receiver{st.backup, st.main, st.backup, st.main} {
			st.viewer.excuse(st.now()-2*s, st.now()+s)
			r.kill()
			st.play(4*s + later)
			r.startOwnEncoder(time.Duration(n+1) * 1000 * s)
			st.play(10 * s)
		}
	})
}

func TestTheCuesOfAStandbyWithAnotherFeedAreNotPlayedWhereNobodyWatchesTheVideo(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		st.backup.kill()
		st.play(2 * s)
		st.backup.startOwnEncoder(9000 * s)
		st.play(10 * s)
		st.main.announceAhead(1, 2*s)
		st.backup.announceAhead(77, 6*s)
		w, err := client.NewWatcher(client.WatcherConfig{Mesh: st.main.site.mesh("cues")})
		st.must(err)
		defer w.Close()
		cues := (&viewer{st: st, watcher: w}).collect("tv", catalog.CueTrack)
		if st.play(12 * s); len(cues()) != 1 || cues()[0].Source != "main" {
			st.t.Errorf("the main source's one cue came as %d", len(cues()))
		}
	})
}

func TestAnEncoderThatRestartsWithLaterKeyframesIsNotLateByItsLastRun(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		st.backup.kill()
		st.play(4880 * ms)
		st.backup.startOwnEncoder(fromStart)
		st.play(5 * s)
		st.backup.skew = 1200 * ms // which leaves no room for a wrong date
		st.play(4 * s)
		st.viewer.excuse(st.now()-2*s, st.now()+s)
		st.main.kill()
	})
}

func TestEncodersThatEachCountFromTheirOwnStartAreNotOneFeed(t *testing.T) {
	t.Parallel()
	for _, apart := range []time.Duration{2 * s, 10 * s, 26 * s} {
		fromTheStart(t, pal, fromStart, func(st *station) {
			st.backup.kill()
			st.play(apart)
			st.backup.startOwnEncoder(fromStart)
			st.play(10 * s)
			st.main.kill()
		})
	}
}

func TestAFeedThatOneReceiverGetsLateFromItsStartIsNotShownTwice(t *testing.T) {
	t.Parallel()
	fromTheStart(t, pal, fromStart, func(st *station) {
		st.backup.skew = 10 * s
		st.play(20 * s)
		st.viewer.excuse(st.now()-2*s, time.Hour) // the survivor is late
		st.main.kill()
	})
}
