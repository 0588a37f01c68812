package feeds

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/status"
)

// takeSlate takes it, or with false ends that.
func (st *station) takeSlate(on bool) {
	take := status.Take{Channel: "tv", Holder: "mcr", Version: status.Stamp(time.Now(), status.Take{})}
	if on {
		take.Source = client.Slate
	}
	_, err := st.sites[0].relay.Take(st.t.Context(), take)
	st.must(err)
}

// sources returns whose groups came, by number.
func (sc *screen) sources(track string) map[uint64]string {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	by := map[uint64]string{}
	for _, g := range sc.got[track] {
		by[g.seq] = g.source
	}
	return by
}

// wantTogether fails the test if a picture came with another's sound.
func (sc *screen) wantTogether() {
	sc.st.t.Helper()
	sounds := sc.sources("audio")
	for seq, source := range sc.sources("video") {
		if sound, came := sounds[seq]; came && sound != source {
			sc.st.t.Errorf("group %d has the picture of %s and the sound of %s", seq, source, sound)
		}
	}
}

func TestATakeOfTheSlateAndItsEndComeBetweenGroups(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{0, 600 * ms} {
		for _, phase := range []time.Duration{0, 20 * ms, 60 * ms, 400 * ms, 1300 * ms, 1980 * ms} {
			t.Run(fmt.Sprint(lag, " ", phase), func(t *testing.T) {
				t.Parallel()
				withSlate(t, pal, func(st *station, _ *screen, _ func()) {
					st.backup.kill()
					st.encoder.soundLag = lag
					st.play(4 * s)
					sc := st.newScreenWith(st.sites[2], client.SubscribeOptions{Early: true})
					defer sc.close()
					st.play(4*s + phase)
					for _, on := range []bool{true, false} {
						st.takeSlate(on)
						st.play(8 * s)
					}
					sc.want("main slate main")
					sc.wantUnbroken()
					sc.wantTogether()
				})
			})
		}
	}
}

func TestASourceReturnsFromTheSlateBetweenGroups(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"stall", "receiver", "encoder"} {
		for phase := 100 * ms; phase < 2*s; phase += 600 * ms {
			t.Run(fmt.Sprint(fault, " ", phase), func(t *testing.T) {
				t.Parallel()
				withSlate(t, pal, func(st *station, _ *screen, _ func()) {
					st.backup.kill()
					if st.main.deaf = true; fault == "receiver" {
						st.main.kill()
					}
					st.play(8 * s)
					sc := st.newScreenWith(st.sites[2], client.SubscribeOptions{Early: true})
					defer sc.close()
					st.play(4*s + phase)
					if st.main.hearAgain(); fault == "receiver" {
						st.main.start()
					} else if fault == "encoder" {
						st.encoder.start(fromStart)
					}
					st.play(12 * s)
					sc.want("slate main")
					sc.wantUnbroken()
					sc.wantTogether()
				})
			})
		}
	}
}

// whileTaken runs a story in which the slate is taken. A newcomer sees only that.
func whileTaken(t *testing.T, story func(st *station, sc *screen, stopSlate func())) {
	t.Helper()
	withSlate(t, pal, func(st *station, _ *screen, stop func()) {
		st.takeSlate(true)
		st.play(6 * s)
		sc := st.newScreen(st.sites[2])
		defer sc.close()
		st.play(4 * s)
		story(st, sc, stop)
	})
}

// wantNoProgramme fails the test if a source's group came, or if the slate's have stopped.
func (sc *screen) wantNoProgramme() {
	sc.st.t.Helper()
	sc.mu.Lock()
	defer sc.mu.Unlock()
	for _, track := range tracks {
		got := sc.got[track]
		if i := slices.IndexFunc(got, func(g showing) bool { return g.source == "main" || g.source == "backup" }); i >= 0 {
			sc.st.t.Errorf("%s had the programme: %+v", track, got[i])
		}
		if last := got[len(got)-1]; sc.st.now()-last.at > 3*s || last.source != client.Slate {
			sc.st.t.Errorf("%s ended with %+v", track, last)
		}
	}
}

func TestATakenSlateGoesOnThroughSceneCuts(t *testing.T) {
	t.Parallel()
	whileTaken(t, func(st *station, sc *screen, _ func()) {
		for _, after := range []time.Duration{600 * ms, s, 1400 * ms, 800 * ms, 1200 * ms, 200 * ms, 1800 * ms} {
			st.play(after)
			st.encoder.forceKeyframe()
			st.play(8 * s)
		}
		sc.want("slate")
		sc.wantNoHole()
	})
}

func TestATakenSlateKeepsTheProgrammeOffWhateverItsSourcesDo(t *testing.T) {
	t.Parallel()
	finish := func(st *station) {
		for _, r := range []*receiver{st.backup, st.main} {
			st.must(r.source.Publisher.Close(st.t.Context()))
			r.kill()
		}
		st.play(5 * s)
	}
	for name, event := range map[string]func(*station){
		"finish":                    func(st *station) { finish(st); st.main.start() },
		"finish, and another count": func(st *station) { finish(st); st.encoder.start(9 * time.Hour); st.main.start() },
		"restart":                   func(st *station) { st.encoder.stop(); st.play(3 * s); st.encoder.start(fromStart) },
		"step ahead":                func(st *station) { st.encoder.step(time.Hour) },
		"step back":                 func(st *station) { st.encoder.step(-time.Minute) },
		"late":                      func(st *station) { st.main.skew, st.backup.skew = 1200*ms, 1200*ms },
		"edge cut off":              func(st *station) { heal := st.sites[2].cutOff(); st.play(3 * s); heal() },
		"slate's relay cut off":     func(st *station) { heal := st.sites[1].cutOff(); st.play(s); heal() },
	} {
		for _, phase := range []time.Duration{100 * ms, 1700 * ms} {
			t.Run(fmt.Sprint(name, " ", phase), func(t *testing.T) {
				t.Parallel()
				whileTaken(t, func(st *station, sc *screen, _ func()) {
					st.play(phase)
					event(st)
					st.play(30 * s)
					sc.wantNoProgramme()
				})
			})
		}
	}
}

func TestTheProgrammeReturnsWithinThreeSecondsWhenATakenSlateFails(t *testing.T) {
	t.Parallel()
	for _, phase := range []time.Duration{60 * ms, s, 1900 * ms} {
		t.Run(phase.String(), func(t *testing.T) {
			t.Parallel()
			whileTaken(t, func(st *station, sc *screen, stop func()) {
				st.play(phase)
				stop()
				st.play(3 * s)
				sc.want("slate main")
				st.play(4 * s)
				defer st.startSlate(st.sites[1])()
				st.play(10 * s)
				sc.want("slate main slate")
				sc.wantTogether()
			})
		})
	}
}

var withBridges = lineup.Entry{Bridge: tracks, Sources: []lineup.Source{{Name: "main", Relays: []string{"a"}}, {Name: "backup", Relays: []string{"b"}}}}

func TestABridgeHasTheSlateWhileThatIsTaken(t *testing.T) {
	t.Parallel()
	withSlate(t, pal, func(st *station, _ *screen, _ func()) {
		st.list(withBridges)
		st.play(4 * s)
		sc := st.newScreenWith(st.sites[2], client.SubscribeOptions{Avoid: "main"})
		defer sc.close()
		for _, on := range []bool{true, false} {
			st.play(8 * s)
			st.takeSlate(on)
		}
		st.play(8 * s)
		sc.want("backup slate backup")
	})
}

func TestWhatATakeKeptOffTheAirIsNotInALongBudgetsPast(t *testing.T) {
	t.Parallel()
	withSlate(t, pal, func(st *station, during *screen, _ func()) {
		st.list(withBridges)
		st.takeSlate(true)
		long := client.SubscribeOptions{Budget: 20 * s}
		for _, at := range st.sites[:2] { // so that each ingress keeps its source's past
			defer st.newScreenWith(at, client.SubscribeOptions{Budget: long.Budget, Avoid: map[string]string{"a": "backup", "b": "main"}[at.name]}).close()
		}
		long.Start = during.latest()
		st.play(13 * s)
		st.takeSlate(false)
		bridged := long
		bridged.Avoid = "main"
		newcomers := []*screen{st.newScreenWith(st.sites[1], long), st.newScreenWith(st.sites[2], bridged)}
		st.play(8 * s)
		for _, sc := range newcomers {
			aired, late := during.sources("video"), sc.sources("video")
			for seq, source := range late {
				if aired[seq] == client.Slate && source != client.Slate && aired[seq+1] == client.Slate {
					t.Errorf("group %d came from %s", seq, source)
				}
			}
			if sc.close(); len(late) < 3 {
				t.Errorf("the newcomer had %v", late)
			}
		}
	})
}

func TestAChannelWithLongGroupsGetsItsSlate(t *testing.T) {
	t.Parallel()
	for _, seconds := range []int{4, 6} {
		onAir(t, format{3600, 25 * seconds, time.Duration(seconds) * s}, usualStart, func(st *station) {
			st.viewer.watcher.Close()
			st.viewer.excuse(0, time.Hour)
			st.backup.kill()
			defer st.startSlate(st.sites[1])()
			st.play(10 * s)
			sc := st.newScreenWith(st.sites[2], client.SubscribeOptions{Budget: 12 * s})
			defer sc.close()
			st.play(15 * s)
			st.main.kill()
			st.play(20 * s)
			sc.want("main slate")
		})
	}
}

func TestTheSlateDoesNotKeepViewersAtAnEdgeThatIsCutOff(t *testing.T) {
	t.Parallel()
	withSlate(t, pal, func(st *station, _ *screen, _ func()) {
		st.backup.kill()
		st.sites[1].spare = st.sites[2]
		sc := st.newScreen(st.sites[1])
		defer sc.close()
		st.play(4 * s)
		st.main.kill()
		st.play(11 * s)
		defer st.sites[1].cutOff()()
		st.play(4 * s)
		st.main.start()
		st.play(10 * s)
		sc.want("main slate main")
	})
}

// wantNoHole fails the test unless numbers and timestamps go on from each group to the next.
func (sc *screen) wantNoHole() {
	sc.st.t.Helper()
	sc.mu.Lock()
	defer sc.mu.Unlock()
	for _, track := range tracks {
		got := sc.got[track]
		for i, g := range got[1:] {
			if hole := g.first - got[i].last; g.seq != got[i].seq+1 || hole <= 0 || hole > 2*frame {
				sc.st.t.Errorf("%s: %+v follows %+v", track, g, got[i])
			}
		}
	}
}

// wantNoWait fails the test if a track went with no group for 1.5 s longer than the next one lasts. A slate may step back by nearly that.
func (sc *screen) wantNoWait() {
	sc.st.t.Helper()
	sc.mu.Lock()
	defer sc.mu.Unlock()
	for _, track := range tracks {
		var last showing
		for _, g := range sc.got[track] {
			if g.last > 0 && last.last > 0 && g.at-last.at > max(2*s, g.last-g.first)+1500*ms {
				sc.st.t.Errorf("%s: %+v follows %+v", track, g, last)
			}
			if g.last > 0 || g.source == client.Ended.String() {
				last = g
			}
		}
	}
}

// The source's times step back once it is called live, and the slate follows them.
func TestATakeOutlastsItsSourcesBecomingLateForGood(t *testing.T) {
	t.Parallel()
	for _, by := range []time.Duration{900 * ms, 1500 * ms, 2200 * ms, 3 * s, 4500 * ms, 7 * s, 15 * s} {
		for _, slates := range []int{1, 2} {
			t.Run(fmt.Sprint(by, " ", slates), func(t *testing.T) {
				t.Parallel()
				whileTaken(t, func(st *station, sc *screen, _ func()) {
					if st.viewer.watcher.Close(); slates == 2 {
						defer st.startSlate(st.sites[0])()
					}
					st.backup.kill()
					st.main.skew = by
					st.play(60 * s)
					sc.wantNoProgramme()
					st.takeSlate(false)
					st.play(8 * s)
					sc.wantNoWait()
					if got := sc.got["video"]; got[len(got)-1].source != "main" {
						t.Errorf("after the take viewers had %+v", got[len(got)-1])
					}
				})
			})
		}
	}
}

// beforeTheProgramme runs a story in which a source starts, on a count of its own, under a slate that is taken.
func beforeTheProgramme(t *testing.T, story func(st *station, sc *screen, stopSlate func())) {
	for phase := time.Duration(0); phase < 6*s; phase += 550 * ms {
		t.Run(phase.String(), func(t *testing.T) {
			t.Parallel()
			fromTheStart(t, pal, usualStart, func(st *station) {
				st.viewer.watcher.Close()
				st.viewer.excuse(0, time.Hour)
				st.main.kill()
				st.backup.kill()
				stop := st.startSlate(st.sites[1])
				defer stop()
				st.play(6 * s)
				sc := st.newScreen(st.sites[2])
				defer sc.close()
				st.takeSlate(true)
				st.play(6*s + phase)
				st.encoder.start(usualStart)
				st.main.start()
				story(st, sc, stop)
			})
		})
	}
}

func TestAProgrammeThatStartsUnderATakenSlateStaysOffTheAir(t *testing.T) {
	t.Parallel()
	beforeTheProgramme(t, func(st *station, sc *screen, _ func()) {
		st.play(15 * s)
		sc.wantNoProgramme()
		st.takeSlate(false)
		st.play(8 * s)
		sc.want("slate renumbered slate main")
		sc.wantNoWait()
	})
}

func TestAProgrammeThatATakenSlateHasYetToFollowGoesOnTheAirWhenThatFails(t *testing.T) {
	t.Parallel()
	beforeTheProgramme(t, func(st *station, sc *screen, stop func()) {
		st.play(s)
		stop()
		st.play(3 * s)
		sc.want("slate renumbered main")
	})
}

func TestAProgrammeThatFillsTheLinksDoesNotMakeATakenSlateFail(t *testing.T) {
	t.Parallel()
	for _, bits := range []float64{1.2e6, 1.9e6} {
		whileTaken(t, func(st *station, sc *screen, _ func()) {
			st.viewer.watcher.Close()
			st.backup.kill()
			st.sites[0].kill()
			st.main.kill()
			st.main = st.newReceiver("main", 0, st.sites[1])
			defer st.main.kill()
			st.encoder.filler = 10_000 // 2 Mbit/s
			st.play(10 * s)
			st.net.Change(func() {
				line := st.sites[1].host.LineTo[st.sites[2].host]
				line.Bits, line.Queue = bits, 100*ms
			})
			st.play(30 * s)
			sc.wantNoProgramme()
			sc.wantNoWait()
		})
	}
}

func TestARelayThatRestartsJustAfterATakeOfTheSlateKeepsTheProgrammeOutOfItsPast(t *testing.T) {
	t.Parallel()
	withSlate(t, pal, func(st *station, during *screen, _ func()) {
		long := client.SubscribeOptions{Budget: 20 * s}
		st.list(withBridges)
		st.takeSlate(true)
		defer st.newScreenWith(st.sites[0], client.SubscribeOptions{Budget: long.Budget, Avoid: "backup"}).close() // so that the ingress keeps its past
		long.Start = during.latest()
		st.play(13 * s)
		st.takeSlate(false)
		st.play(3 * s)
		aired := during.sources("video")
		st.sites[2].kill()
		st.sites[2].start()
		st.play(s)
		newcomer := st.newScreenWith(st.sites[2], long)
		defer newcomer.close()
		st.play(6 * s)
		got := newcomer.sources("video")
		for seq, source := range got {
			if aired[seq] == client.Slate && aired[seq+1] == client.Slate && source != client.Slate {
				t.Errorf("group %d came from %s", seq, source)
			}
		}
		if len(got) < 4 {
			t.Errorf("the newcomer had only %v", got)
		}
	})
}
