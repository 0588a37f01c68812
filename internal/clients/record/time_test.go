package record

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/cuetest"
	"github.com/hitless/hitless/internal/format/media"
)

func since(began time.Time) string { return fmt.Sprint("start=", began.Unix()) }

// Groups outlast their period, as at 29.97 fps, or the encoder's clock is wrong. Two recorders share the store, and restart in turn.
func TestDriftMakesNoGapRepeatOrWrongDate(t *testing.T) {
	const day = 2150 * time.Minute
	for name, c := range map[string]struct {
		period, lasts time.Duration
		longer, slow  float64
		at            func() time.Duration
	}{
		"29.97 fps":                {period, 150 * time.Minute, 0.001, 0, unixTime},
		"slow":                     {period, 150 * time.Minute, 0, 0.001, unixTime},
		"fast":                     {period, 150 * time.Minute, 0, -0.001, unixTime},
		"long and slow for weeks":  {29 * s, 14 * day, 0.001, 0.001, unixTime},
		"short and fast for a day": {25 * s, day, -0.001, -0.001, func() time.Duration { return time.Hour }},
		"a hundred times as much":  {s / 2, 4 * time.Minute, 0.1, 0.01, unixTime},
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && c.longer < 0.1 {
				t.Skip("it is long")
			}
			story(t, 0, func(t *testing.T, m *memory, a *rig, _ *source, began time.Time) {
				f, rigs := newFeed(t, c.at(), c.period), []*rig{a, start(t, m, 0)}
				f.length, f.slow = time.Duration(float64(c.period)*(1+c.longer)), c.slow
				f.send(5*c.period, rigs...)
				live := a.player("audio", "window=10s")
				for turn := range 40 {
					f.send(c.lasts/40, rigs...)
					synctest.Wait()
					live.reload(rigs[turn%2])
					rigs[turn%2].stop()
					f.send(2*c.period, rigs[1-turn%2])
					rigs[turn%2] = start(t, m, 0)
				}
				time.Sleep(groupWait)
				for _, track := range []string{"video", "audio"} {
					// Half of it at a time, since a playlist has a limit.
					half := began.Add(time.Since(began) / 2).Truncate(s)
					items := rigs[0].list(track, between(began, half))
					for _, it := range rigs[1].list(track, since(half)) {
						if it.number > items[len(items)-1].number {
							items = append(items, it)
						}
					}
					unbroken(t, items)
					f.expectWhole(a, items, 0, len(f.sent), 9*s)
				}
				if live.gaps > 0 {
					t.Errorf("a live player had %d gaps", live.gaps)
				}
			})
		})
	}
}

func TestAFeedThatIsLateAndCatchesUpKeepsItsGroupsAndDates(t *testing.T) {
	for _, late := range []time.Duration{9 * s, 15 * s, 26 * s} {
		for _, lasts := range []time.Duration{10 * s, 45 * s, lateFor + time.Minute} {
			for _, inUnixTime := range []bool{true, false} {
				t.Run(fmt.Sprint(late, lasts, inUnixTime), func(t *testing.T) {
					if testing.Short() && (late != 15*s || lasts != 45*s) {
						t.Skip("it is long")
					}
					story(t, 0, func(t *testing.T, m *memory, a *rig, _ *source, began time.Time) {
						f, b := newFeed(t, map[bool]time.Duration{true: unixTime(), false: time.Hour}[inUnixTime], period), start(t, m, 0)
						f.send(10*s, a, b)
						f.cues = f.cues.With(f.at, cuetest.Break(1, 0))
						f.send(4*s, a, b)
						live, done := b.player("video", since(began)), make(chan struct{})
						go func() {
							defer close(done)
							for range (lasts + time.Minute) / (3 * s) {
								live.reload(b)
								time.Sleep(3 * s)
							}
						}()
						f.stall(late)
						f.send(lasts, a, b)
						f.stall(-late)
						f.send(time.Minute, a, b)
						<-done
						time.Sleep(groupWait)
						items := a.list("video", since(began))
						unbroken(t, items)
						f.expectWhole(a, items, 0, len(f.sent), late)
						b.agent = browser
						for shown := b.list("audio", since(began)); len(shown) > 1; shown = shown[1:] {
							if steps := !shown[1].date.Equal(shown[0].date.Add(period)); steps != (shown[1].run > shown[0].run) {
								t.Errorf("a browser gets %+v", shown[:2])
							}
						}
						if last := items[len(items)-1]; !within(last.date, f.sent[len(f.sent)-1].made, media.DefaultBudget) || live.gaps > 0 || len(live.cues) != 1 {
							t.Errorf("a live player had %d gaps and the cues %v, and at %v the last group is %+v", live.gaps, live.cues, f.made, last)
						}
					})
				})
			}
		}
	}
}

func TestABreakIsListedOnceAfterAnyStall(t *testing.T) {
	for _, stall := range []time.Duration{13 * s, 25 * s, 2 * time.Minute} {
		story(t, 0, func(t *testing.T, _ *memory, r *rig, _ *source, began time.Time) {
			f := newFeed(t, time.Hour, period)
			f.cues = f.cues.With(f.at+4*s, cuetest.Break(1, 0)).With(f.at+60*s, cuetest.Return(1, 0))
			f.send(10*s, r)
			f.stall(stall)
			f.send(70*s, r)
			time.Sleep(groupWait)
			tags := cueTag.FindAllString(r.get("video.list.m3u8?"+since(began)), -1)
			if len(tags) != 2 || !strings.Contains(tags[1], fmt.Sprintf(`START-DATE="2000-01-01T00:00:04.000Z",DURATION=%.3f`, (56*s+stall).Seconds())) {
				t.Errorf("after a stall of %v the cues are %q", stall, tags)
			}
		})
	}
}

func TestAPausedRecorderMakesItsPartnerRepeatNothing(t *testing.T) {
	for _, step := range []time.Duration{5 * s, -5 * s, 15 * s} {
		story(t, 0, func(t *testing.T, m *memory, a *rig, _ *source, began time.Time) {
			f, b := newFeed(t, unixTime(), period), start(t, m, 0)
			f.stall(max(0, -step))
			f.send(30*s, a, b)
			f.send(12*s, a)
			f.stall(step)
			f.send(14*s, a)
			held := f.next()
			give(held, a)
			time.Sleep(s)
			give(held, b)
			f.send(30*s, b, a)
			time.Sleep(groupWait)
			items := a.list("audio", since(began))
			unbroken(t, items)
			f.expectWhole(a, items, 0, len(f.sent), 0)
		})
	}
}

func TestANumberThatTheChannelLeavesOutIsNoGap(t *testing.T) {
	story(t, 0, func(t *testing.T, m *memory, a *rig, _ *source, began time.Time) {
		f, b := newFeed(t, unixTime(), period), start(t, m, 0)
		for range 5 {
			f.send(6*s, a, b)
			f.seq++
		}
		time.Sleep(groupWait)
		for _, track := range []string{"video", "audio"} {
			unbroken(t, a.list(track, since(began)))
			f.expectWhole(a, b.list(track, since(began)), 0, len(f.sent), 0)
		}
	})
}

func TestAFormatThatChangesWhileTheRecorderRestartsIsADiscontinuity(t *testing.T) {
	story(t, 0, func(t *testing.T, m *memory, r *rig, src *source, began time.Time) {
		src.play(t, 6*s, r)
		r.stop()
		src.setSound(t, 44_100)
		r = start(t, m, 0)
		src.play(t, 6*s, r)
		r.expect(settled(began), "mmm|mmm")
	})
}

func TestAStepInTheDatesAtAChangeOfFormatIsOneDiscontinuity(t *testing.T) {
	story(t, 0, func(t *testing.T, _ *memory, r *rig, _ *source, _ time.Time) {
		f := newFeed(t, time.Hour, period)
		f.stall(6 * s)
		f.send(time.Minute, r)
		before := time.Now().Add(-10 * s)
		f.stall(-6 * s)
		f.send(2*period, r)
		f.setSound(t, 44_100)
		f.send(10*s, r)
		r.agent = browser
		if list := r.get(linkIn(r.get("index.m3u8?"+since(before)), "audio.list")); strings.Count(list, "DISCONTINUITY\n") != 1 {
			t.Error(list)
		}
	})
}

var stories = flag.Uint64("stories", 4, "how many random stories to tell")

// While one of two recorders works, every group that a viewer could get is listed once, and no playlist takes anything back.
func TestRandomStoriesLoseNothingAndKeepTheSpecification(t *testing.T) {
	for seed := range *stories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			story(t, 0, func(t *testing.T, m *memory, first *rig, _ *source, began time.Time) {
				random, rigs := rand.New(rand.NewPCG(seed, 1)), []*rig{first, start(t, m, 0)}
				f := newFeed(t, pick(random, unixTime(), time.Hour), period)
				f.length, f.slow = period+pick(random, 0, period/100, -period/100), pick(random, 0, 0.005, -0.005)
				f.speak(t, "audio", "eng", 48_000)
				f.send(10*s, rigs...)
				players := []*player{first.player("video", "window=30s"), first.player("audio", since(began)), first.player("video", between(began, began.Add(10*time.Minute)))}
				first.agent = browser
				players = append(players, first.player("audio", "window=1m"), first.player("video", between(began, began.Add(5*time.Minute))))
				first.agent = ""
				done := make(chan struct{})
				viewer := start(t, m, 0) // that records nothing
				go func() {
					for i := 0; ; i++ {
						select {
						case <-done:
							return
						case <-time.After(1700 * time.Millisecond):
							players[i%len(players)].reload(viewer)
						}
					}
				}()
				for range map[bool]int{false: 60, true: 6}[testing.Short()] {
					i := random.IntN(2)
					event := random.IntN(10)
					t.Log(time.Now().Format(time.TimeOnly), "event", event, "recorder", i, "group", len(f.sent))
					switch event {
					case 0:
						rigs[i].stop()
						f.send(pick(random, 0, period, 40*s), rigs[1-i])
						rigs[i] = start(t, m, 0)
					case 1: // one is paused
						var held []map[string]func() *client.Group
						for range random.IntN(25) {
							held = append(held, f.next())
							give(held[len(held)-1], rigs[1-i])
						}
						for _, groups := range held {
							give(groups, rigs[i])
						}
					case 2:
						f.stall(pick(random, 3*s, 9*s, 14*s, time.Minute))
						f.send(30*s, rigs...)
					case 3:
						f.stall(-min(f.lag, 15*s))
					case 4:
						time.Sleep(pick(random, 0, 5*s, 50*s))
						f.count(pick(random, 0, unixTime()+time.Hour, time.Duration(random.IntN(1e4))*period))
					case 5:
						f.speak(t, "audio", "eng", pick(random, 48_000, 44_100))
					case 6:
						synctest.Wait() // or else it may take one group and not the one before; see TestAListedGapStays
						m.full.Store(true)
						f.send(pick(random, period, 16*s), rigs...)
						m.full.Store(false)
					case 7: // the mesh loses some
						for range 1 + random.IntN(3) {
							if f.next() != nil {
								f.sent = f.sent[:len(f.sent)-1]
							}
						}
					case 8:
						f.length += period / 2
						f.send(period, rigs...)
						f.length -= period
						f.send(period, rigs...)
						f.length += period / 2
					}
					f.send(pick(random, 6*s, 20*s), rigs...)
				}
				time.Sleep(gapWait)
				close(done)
				defer func() {
					for _, key := range m.keys("/runs/") {
						if t.Failed() && !strings.HasSuffix(key, copySuffix) {
							t.Logf("%s %s", m.saved[key].Format(time.TimeOnly), m.objects[key])
						}
					}
				}()
				for i, track := range []string{"video", "audio"} {
					f.expectWhole(rigs[i], rigs[i].list(track, since(began)), 0, len(f.sent), 20*s)
				}
			})
		})
	}
}

func TestAPartnersSlateKeepsNoSeparateEncodersProgrammeOut(t *testing.T) {
	story(t, 0, func(t *testing.T, m *memory, cutOff *rig, main *source, began time.Time) {
		slate := newSource(t, time.Since(main.origin))
		main.ownClock, slate.name = true, client.Slate
		slate.play(t, 4*s, cutOff)
		var both sync.WaitGroup
		both.Go(func() { time.Sleep(s / 2); slate.play(t, 8*s, cutOff) })
		main.play(t, 8*s, start(t, m, 0))
		both.Wait()
		time.Sleep(outageWait)
		cutOff.expect(between(began, began.Add(12*s)), "ss"+"mmmm")
	})
}
