package feeds

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/check/world/network"
)

// An encoder that restarts has its keyframes wherever it likes, and the slate has kept the old ones.
func TestAnEncoderThatRestartsGoesOnFromTheSlateAtAnyPhase(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		format
		pair, receiversToo, skipsLittle, keepsTime bool
		skew, outage                               time.Duration
	}{
		"alone":                                 {format: pal, outage: 9 * s},
		"with its receiver":                     {format: ntsc, receiversToo: true, outage: 9 * s},
		"after a moment":                        {format: pal, outage: 3 * s},
		"with times that skip":                  {format: pal, skipsLittle: true, outage: 9 * s},
		"behind a pair":                         {format: ntsc, pair: true, skew: 300 * ms, outage: 9 * s},
		"with both its receivers":               {format: pal, pair: true, receiversToo: true, skew: 300 * ms, outage: 9 * s},
		"on its clock":                          {format: pal, keepsTime: true, outage: 9 * s},
		"on its clock, with both its receivers": {format: ntsc, keepsTime: true, pair: true, receiversToo: true, skew: 300 * ms, outage: 9 * s},
	} {
		for phase := 160 * ms; phase < 2*s; phase += 480 * ms {
			t.Run(fmt.Sprint(name, " ", phase), func(t *testing.T) {
				t.Parallel()
				withSlate(t, c.format, func(st *station, sc *screen, _ func()) {
					if st.backup.skew = c.skew; !c.pair {
						st.backup.kill()
					}
					st.play(3 * s)
					st.encoder.stop()
					first := fromStart
					if c.skipsLittle {
						first = st.encoder.next() + 2*s
					}
					if c.receiversToo {
						st.main.kill()
						st.backup.kill()
					}
					st.play(c.outage + phase)
					if c.keepsTime {
						first = st.encoder.next()
					}
					if st.encoder.start(first); c.receiversToo {
						if st.main.start(); c.pair {
							st.backup.start()
						}
					}
					st.play(10 * s)
					sc.wantUnbroken()
					sc.wantLive()
				})
			})
		}
	}
}

// wantLive fails the test unless viewers have had the slate, and have left it.
func (sc *screen) wantLive() {
	sc.st.t.Helper()
	sc.mu.Lock()
	defer sc.mu.Unlock()
	isSlate := func(g showing) bool { return g.source == "slate" }
	for _, track := range tracks {
		if got := sc.got[track]; !slices.ContainsFunc(got, isSlate) || slices.ContainsFunc(got[len(got)-3:], isSlate) {
			sc.st.t.Errorf("%s had %+v", track, got)
		}
	}
}

func TestAGroupThatIsHeldUpGoesBeforeTheSlateUntilLibrariesNeedIt(t *testing.T) {
	t.Parallel()
	for _, phase := range []time.Duration{400 * ms, s, 1800 * ms} {
		t.Run(phase.String(), func(t *testing.T) {
			t.Parallel()
			withSlate(t, pal, func(st *station, sc *screen, _ func()) {
				st.backup.kill()
				st.play(2*s + phase)
				st.main.skew = 2*s - phase + 800*ms
				st.play(frame)
				st.main.skew = 0 // the rest waits behind that picture
				st.play(10 * s)
				sc.want("main")
				sc.wantUnbroken()
			})
		})
	}
}

func TestViewersReturnToALateSourceWithNoGapOfThreeSeconds(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, "viewers waited 3.[0-9]+s")
	withSlate(t, pal, func(st *station, sc *screen, _ func()) {
		st.backup.kill()
		st.play(s)
		st.main.skew = 2300 * ms
		st.play(40 * s)
		sc.want("main slate main")
		got := sc.got["video"]
		i := slices.IndexFunc(got, func(g showing) bool { return g.source == "slate" })
		for ; i+1 < len(got); i++ {
			if gap := got[i+1].at - got[i].at; gap > 3*s {
				t.Errorf("viewers waited %v for %+v", gap, got[i+1])
			}
		}
	})
}

// The end of a subscription and its last notices then come at once, on different streams.
func TestViewersWhoseLinesStallAsTheyAreRenumberedPlayOn(t *testing.T) {
	t.Parallel()
	fromTheStart(t, pal, usualStart, func(st *station) {
		st.viewer.watcher.Close()
		st.viewer.excuse(0, time.Hour)
		st.main.kill()
		st.backup.kill()
		defer st.startSlate(st.sites[1])()
		st.play(4 * s)
		lines := map[*screen]*network.Line{}
		for range 60 {
			sc, line := st.newScreen(st.sites[2]), &network.Line{}
			defer sc.close()
			st.net.Change(func() { st.sites[2].client.Down = line })
			lines[sc] = line
		}
		st.play(6 * s)
		st.encoder.start(usualStart)
		st.main.start()
		cut := func(by int) {
			st.net.Change(func() {
				for _, line := range lines {
					line.Cuts += by
				}
			})
		}
		st.play(500 * ms)
		cut(1)
		st.play(2400 * ms)
		cut(-1)
		st.play(16 * s)
		for sc := range lines {
			for _, track := range tracks {
				if got := sc.from("main", track); len(got) < 6 {
					t.Errorf("%s had only %v", track, sc.sources(track))
				}
			}
		}
	})
}
