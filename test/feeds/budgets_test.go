package feeds

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
)

// unwatched runs a story on a lone source's channel that nobody at the edge watches.
func unwatched(t *testing.T, period time.Duration, story func(*station)) {
	t.Helper()
	onAir(t, format{3600, int(period / (40 * ms)), period}, usualStart, func(st *station) {
		st.viewer.watcher.Close()
		st.viewer.excuse(0, time.Hour)
		st.backup.kill()
		st.play(4 * period)
		story(st)
	})
}

// wantFrom fails the test unless every group from a number on has come, and no signal.
func (sc *screen) wantFrom(seq uint64) {
	sc.st.t.Helper()
	sc.want("main")
	for _, track := range tracks {
		got := sc.sources(track)
		for i := range uint64(len(got)) {
			if got[seq+i] == "" {
				sc.st.t.Errorf("%s lacks group %d, of %v", track, seq+i, got)
			}
		}
	}
}

func (sc *screen) latest() uint64 {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	return sc.got["video"][len(sc.got["video"])-1].seq
}

func TestAMoverWithALongBudgetGetsEveryFreshGroup(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ period, away time.Duration }{{2 * s, 7 * s}, {2 * s, 13 * s}, {6 * s, 0}, {6 * s, 6 * s}} {
		// The edge may have begun the track for a short budget: just before, or long ago.
		for _, watchedFor := range []time.Duration{-1, 0, 100 * ms, 5 * s, 20 * s} {
			t.Run(fmt.Sprint(c, watchedFor), func(t *testing.T) {
				t.Parallel()
				unwatched(t, c.period, func(st *station) {
					long := client.SubscribeOptions{Budget: 20 * s}
					elsewhere := st.newScreenWith(st.sites[0], long)
					defer elsewhere.close()
					comes := st.now() + 24*s + c.period/3
					for short := false; st.now() < comes+c.away; st.play(20 * ms) {
						if !short && watchedFor >= 0 && st.now() >= comes+c.away-watchedFor-20*ms {
							short = true
							defer st.newScreen(st.sites[2]).close()
						}
						if st.now() < comes && st.now() > comes-s {
							long.Start = elsewhere.latest() + 1
						}
					}
					sc := st.newScreenWith(st.sites[2], long)
					defer sc.close()
					st.play(14 * s)
					sc.wantFrom(long.Start)
				})
			})
		}
	}
}

// Each needs more of the past than the last, whose fetch is still under way.
func TestMoversWithLongBudgetsWhoComeMomentsApartGetEveryFreshGroup(t *testing.T) {
	t.Parallel()
	for _, apart := range []time.Duration{0, 100 * time.Microsecond, ms, 2 * ms, 5 * ms, 40 * ms} {
		t.Run(apart.String(), func(t *testing.T) {
			t.Parallel()
			unwatched(t, 2*s, func(st *station) {
				long := client.SubscribeOptions{Budget: 20 * s}
				elsewhere := st.newScreenWith(st.sites[0], long)
				defer elsewhere.close()
				st.play(25 * s)
				movers := map[uint64]*screen{}
				for behind := range uint64(6) {
					long.Start = elsewhere.latest() - 1 - behind
					movers[long.Start] = st.newScreenWith(st.sites[2], long)
					time.Sleep(apart)
				}
				st.play(8 * s)
				for start, sc := range movers {
					sc.wantFrom(start)
					sc.close()
				}
			})
		})
	}
}

func TestAJoinerWithALongBudgetStartsAtOnceOnTheNewestLongGroup(t *testing.T) {
	t.Parallel()
	for _, into := range []time.Duration{500 * ms, 3 * s, 5 * s} {
		unwatched(t, 6*s, func(st *station) {
			long := client.SubscribeOptions{Budget: 20 * s}
			elsewhere := st.newScreenWith(st.sites[0], long)
			defer elsewhere.close()
			st.play(26*s + into)
			sc := st.newScreenWith(st.sites[2], long)
			defer sc.close()
			st.play(700 * ms)
			if got := sc.sources("video"); len(got) != 1 || got[elsewhere.latest()] == "" {
				t.Errorf("%v into a group, it had %v, where the newest is %d", into, got, elsewhere.latest())
			}
		})
	}
}

// A mover with the default budget follows it there.
func TestAJoinerWithALongBudgetDoesNotFillItsEdgesLinksWithThePast(t *testing.T) {
	t.Parallel()
	for phase := 100 * ms; phase < 2*s; phase += 600 * ms {
		for _, after := range []time.Duration{60 * ms, 440 * ms, 520 * ms, 600 * ms} {
			t.Run(fmt.Sprint(phase, " ", after), func(t *testing.T) {
				t.Parallel()
				unwatched(t, 2*s, func(st *station) {
					long := client.SubscribeOptions{Budget: 30 * s}
					elsewhere := st.newScreenWith(st.sites[0], long)
					defer elsewhere.close()
					st.sites[1].kill()
					st.encoder.filler = 2500 // 500 kbit/s
					st.net.Change(func() {
						line := st.sites[0].host.LineTo[st.sites[2].host]
						line.Bits, line.Queue = 1.7e6, 100*ms
					})
					st.play(32*s + phase)
					newest := elsewhere.latest()
					joiner := st.newScreenWith(st.sites[2], long)
					defer joiner.close()
					st.play(after)
					mover := st.newScreenWith(st.sites[2], client.SubscribeOptions{Start: newest + 1})
					defer mover.close()
					st.play(10 * s)
					mover.wantFrom(newest + 1)
					for _, track := range tracks {
						got := joiner.from("main", track)
						if first := got[0].seq; first < newest || got[len(got)-1].seq != first+uint64(len(got))-1 {
							t.Errorf("the newest group was %d, and its %s had %v", newest, track, joiner.sources(track))
						}
					}
				})
			})
		}
	}
}

// The new source's first group has pictures that viewers have had, and stays fresh for as long as the longest budget.
func TestALongBudgetKeepsNobodyOnASourceThatHangsJustAfterATake(t *testing.T) {
	eachPhase(t, []time.Duration{1200 * ms, 2 * s, 2800 * ms, 3600 * ms, 4400 * ms}, func(t *testing.T, after, phase time.Duration) {
		onAir(t, pal, usualStart, func(st *station) {
			st.viewer.excuse(0, time.Hour)
			st.backup.kill()
			st.play(2*s + phase)
			st.backup.otherBytes()
			st.backup.startOwnEncoder(fromStart)
			st.play(8 * s)
			sc := st.newScreenWith(st.sites[2], client.SubscribeOptions{Budget: 16 * s})
			defer sc.close()
			st.play(4 * s)
			taken := st.take("backup")
			st.play(after)
			st.must(<-taken)
			st.backup.deaf = true
			hung := st.now()
			st.play(4500 * ms)
			if got := sc.got["video"]; got[len(got)-1].at < hung+200*ms || got[len(got)-1].source != "main" {
				t.Errorf("the source hung at %v, and viewers had %+v", hung, got[len(got)-2:])
			}
		})
	})
}

func TestAMoverWithALongBudgetGetsPastCaptionsAtAnEdgeThatHadShorterOnes(t *testing.T) {
	showsIn(t, func() (lacks bool) {
		unwatched(t, 2*s, func(st *station) {
			captions, err := st.main.source.Publisher.AddTrack(client.TrackConfig{Name: "captions"})
			st.must(err)
			long := client.SubscribeOptions{Budget: 20 * s}
			defer st.newScreenWith(st.sites[0], long, "captions").close()
			defer st.newScreen(st.sites[2], "captions").close()
			st.play(2 * s)
			for seq := range uint64(8) {
				st.must(errors.Join(captions.Begin(100+seq), captions.Write(st.now().Microseconds(), fmt.Append(nil, seq)), captions.Finish()))
				st.play([]time.Duration{s, 1700 * ms, 2400 * ms}[seq%3])
			}
			long.Start = 103
			sc := st.newScreenWith(st.sites[2], long, "captions")
			defer sc.close()
			st.play(3 * s)
			got := sc.sources("captions")
			lacks = got[107] != "" && got[103] == ""
		})
		return lacks
	})
}
