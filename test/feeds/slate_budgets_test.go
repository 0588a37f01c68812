package feeds

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
)

// from returns the groups of a track that one source has supplied.
func (sc *screen) from(source, track string) []showing {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(sc.got[track]), func(g showing) bool { return g.source != source })
}

func TestAShortBudgetGetsTheSlate(t *testing.T) {
	t.Parallel()
	for _, why := range []string{"stall", "crash", "take"} {
		for _, budget := range []time.Duration{2300 * ms, 2600 * ms, 3 * s} {
			t.Run(fmt.Sprint(why, " ", budget), func(t *testing.T) {
				t.Parallel()
				withSlate(t, pal, func(st *station, others *screen, _ func()) {
					others.close()
					st.viewer.watcher.Close()
					sc := st.newScreenWith(st.sites[2], client.SubscribeOptions{Budget: budget})
					defer sc.close()
					st.play(7 * s)
					switch why {
					case "stall":
						st.main.deaf, st.backup.deaf = true, true
					case "crash":
						st.main.kill()
						st.backup.kill()
					default:
						st.takeSlate(true)
					}
					st.play(20 * s)
					sc.want("main slate")
					for _, track := range tracks {
						if got := sc.from(client.Slate, track); len(got) < 9 { // the first waits for the sources, and may be too old
							t.Errorf("%s had only %+v", track, got)
						}
					}
				})
			})
		}
	}
}

func TestASlateThatStartsInAnOutageIsOnTheAirWithinThreeSeconds(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"stall", "crash"} {
		for _, after := range []time.Duration{3 * s, 7500 * ms, 12900 * ms, 40 * s} {
			t.Run(fmt.Sprint(fault, " ", after), func(t *testing.T) {
				t.Parallel()
				onAir(t, pal, usualStart, func(st *station) {
					st.viewer.excuse(0, time.Hour)
					sc := st.newScreen(st.sites[2])
					defer sc.close()
					st.play(4 * s)
					st.backup.kill()
					if st.main.deaf = true; fault == "crash" {
						st.main.kill()
					}
					st.play(after)
					started := st.now()
					if after > 10*s { // two start together
						defer st.startSlate(st.sites[0])()
					}
					defer st.startSlate(st.sites[1])()
					st.play(12 * s)
					for _, track := range tracks {
						if got := sc.from(client.Slate, track); len(got) == 0 || got[0].at > started+3*s {
							t.Errorf("it started at %v, and %s had %+v", started, track, got)
						}
					}
				})
			})
		}
	}
}

func TestSoundThatStallsBesideALivePictureNeverGetsTheSlates(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < 2*s; phase += 450 * ms {
		t.Run(phase.String(), func(t *testing.T) {
			t.Parallel()
			withSlate(t, pal, func(st *station, sc *screen, _ func()) {
				st.backup.kill()
				st.play(4*s + phase)
				st.main.mute(st.now(), st.now()+15*s)
				st.play(25 * s)
				sc.want("main", "video")
				if got := sc.from(client.Slate, "audio"); len(got) > 0 {
					t.Errorf("the sound had %+v", got)
				}
			})
		})
	}
}

// The source's first records of health, from which the slate takes the channel's times, wait for a lost packet.
func TestASlateKeepsTimeThoughWordOfItsChannelWasHeldUp(t *testing.T) {
	t.Parallel()
	for after := 1500 * ms; after < 5*s; after += 400 * ms {
		t.Run(after.String(), func(t *testing.T) {
			t.Parallel()
			fromTheStart(t, pal, usualStart, func(st *station) {
				st.viewer.excuse(0, time.Hour)
				st.backup.kill()
				st.play(after)
				heal := st.sites[1].cutOff()
				st.play(600 * ms)
				heal()
				defer st.startSlate(st.sites[1])()
				sc := st.newScreen(st.sites[2])
				defer sc.close()
				st.play(10 * s)
				st.takeSlate(true)
				st.play(10 * s)
				live, slate := sc.from("main", "video"), sc.from(client.Slate, "video")
				a, b := live[len(live)-1], slate[len(slate)-1]
				if late := b.at - a.at - (b.first - a.first); late > 300*ms {
					t.Errorf("the slate is %v later than its source", late)
				}
			})
		})
	}
}
