package core_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

func oneFrame(int) int { return 1 }

// An undeclared track keeps time for a while beside another, and then has nothing for 30 s.
func TestOnlyVideoThatFallsSilentIsUnavailable(t *testing.T) {
	for _, c := range []struct {
		name, track, catalog string
		frames               int
		gap                  time.Duration
		signal               bool
	}{
		{"video, by its name", "video", "", 50, 40 * time.Millisecond, true},
		{"video, by the catalog", "hd", `{"video":{"renditions":{"hd":{}}}}`, 50, 40 * time.Millisecond, true},
		{"sound that is named like video", "video-sound", `{"audio":{"renditions":{"video-sound":{}}}}`, 50, 40 * time.Millisecond, false},
		{"captions of one frame", "side", "", 1, time.Second, false},
		{"captions that are shown and then cleared", "side", "", 2, 1500 * time.Millisecond, false},
		{"commentary that is muted", "side", "", 100, 20 * time.Millisecond, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			m := pair(t)
			e := m.encode("in1", "news", "main", 0, nil)
			e.air("audio", programme{declared: byLibrary})
			e.air(c.track, programme{gap: c.gap, frames: func(n int) int {
				if n >= 25 && n < 40 {
					return 0
				}
				return c.frames
			}})
			m.view("audio", media.DefaultBudget)
			s := m.view(c.track, media.DefaultBudget)
			if m.view("catalog.json", media.DefaultBudget); c.catalog != "" {
				m.run(time.Second)
				e.Info("catalog.json", media.Info{Timescale: 1000})
				e.Begin(m.now, "catalog.json", 1)
				e.Frame(m.now, "catalog.json", 1, media.AppendFrame(nil, 0, []byte(c.catalog)))
				e.End(m.now, "catalog.json", 1)
			}
			m.run(59*time.Second - m.clock())
			told := s.now == contract.Unavailable
			if m.run(30 * time.Second); told != c.signal || !c.signal && len(s.signals) > 0 || s.now != contract.Flowing {
				t.Errorf("the signals were %v", s.signals)
			}
		})
	}
}

func TestEveryCaptionIsDeliveredWhateverThePauses(t *testing.T) {
	pauses := map[string][]float64{
		"every 3 s": {3, 3, 3, 3, 3, 3, 3}, "every 5 s": {5, 5, 5, 5, 5, 5, 5}, "two long pauses, then speech": {14, 14, .3, 3, .3, 1.5, 3, 3},
	}
	for seed := range uint64(20) {
		dice := rand.New(rand.NewPCG(seed, 0))
		for range 20 {
			pauses[fmt.Sprint("drawn ", seed)] = append(pauses[fmt.Sprint("drawn ", seed)], []float64{.3, 1.5, 3, 5, 14}[dice.IntN(5)])
		}
	}
	for name, pauses := range pauses {
		for _, frames := range []int{1, 2} {
			t.Run(fmt.Sprintf("%s/%d frames", name, frames), func(t *testing.T) {
				m := pair(t)
				times := []time.Duration{25 * time.Second}
				for _, pause := range pauses {
					times = append(times, times[len(times)-1]+time.Duration(pause*float64(time.Second)))
				}
				e := m.airVideo("in1", "main", 0, programme{declared: byLibrary})
				e.air("captions", programme{
					gap: 200 * time.Millisecond, frames: func(int) int { return frames },
					begins: func(n int) time.Duration { return append(times, time.Hour)[n] },
				})
				m.view("video", media.DefaultBudget)
				s := m.view("captions", media.DefaultBudget)
				if m.run(times[len(times)-1] + time.Second - m.clock()); len(s.groups) < len(times) || len(s.signals) > 0 {
					t.Errorf("%d captions of %d came; signals: %v", len(s.groups), len(times), s.signals)
				}
			})
		}
	}
}

// An undeclared track has one picture every few seconds, and is all that is watched.
func TestThumbnailsAreNotUnavailableBetweenPictures(t *testing.T) {
	for _, period := range []time.Duration{2 * time.Second, 5 * time.Second, 8 * time.Second, 10 * time.Second} {
		t.Run(fmt.Sprint(period), func(t *testing.T) {
			m := pair(t)
			e := m.encode("in1", "news", "main", 0, nil)
			e.air("thumbnails", programme{period: period, frames: oneFrame})
			s := m.view("thumbnails", media.MaxBudget)
			m.run(time.Minute) // to learn what is usual
			s.signals = nil
			if m.run(100 * time.Second); len(s.signals) > 0 {
				t.Errorf("the signals were %v", s.signals)
			}
			e.gone = true
			if m.run(period + 6*time.Second); s.now != contract.Unavailable {
				t.Error("a stall got no signal")
			}
		})
	}
}

// restingFrames sends a frame each period, and none for a while after 40 s. Its numbers stand still meanwhile.
func restingFrames(period, rest time.Duration) programme {
	return programme{unstamped: true, period: period, frames: oneFrame, begins: func(n int) time.Duration {
		return stepAt(40*time.Second, rest)(time.Duration(n) * period)
	}}
}

func TestAPairOfSingleFramesGoesOnAfterARest(t *testing.T) {
	for _, period := range []time.Duration{500 * time.Millisecond, time.Second} {
		for _, skew := range []time.Duration{0, 300 * time.Millisecond} {
			t.Run(fmt.Sprintf("%v/skew %v", period, skew), func(t *testing.T) {
				m := pair(t)
				p := restingFrames(period, 6*time.Second)
				m.encode("in1", "news", "main", 0, nil).air("thumbnails", p)
				p.sent = stepAt(0, skew)
				m.encode("in2", "news", "backup", 100, nil).air("thumbnails", p)
				s := m.view("thumbnails", media.DefaultBudget)
				if m.run(80*time.Second - m.clock()); s.skipped() > 1 || s.longestGap() > 7*time.Second+2*period || s.now != contract.Flowing {
					t.Errorf("%d groups were skipped, and the longest gap was %v; signals: %v", s.skipped(), s.longestGap(), s.signals)
				}
			})
		}
	}
}

// wantNoneLost has a track played by a lone source and by pairs, and fails if any group is skipped or stale.
func wantNoneLost(t *testing.T, track string, budget time.Duration, p programme) {
	t.Helper()
	for name, skews := range map[string][]time.Duration{"alone": {0}, "standby trails": {0, 300 * time.Millisecond}, "standby leads": {300 * time.Millisecond, 0}} {
		t.Run(name, func(t *testing.T) {
			m := pair(t)
			for i, skew := range skews {
				p.sent = stepAt(0, skew)
				m.encode(fmt.Sprint("in", i+1), "news", fmt.Sprint("source", i), uint32(100*i), nil).air(track, p)
			}
			s := m.view(track, budget)
			if m.run(75*time.Second - m.clock()); s.skipped() > 0 || s.now != contract.Flowing {
				t.Errorf("%d groups were skipped; signals: %v", s.skipped(), s.signals)
			}
			s.wantFresh(t, budget, p.begins)
		})
	}
}

// wantFresh fails if a group was delivered over a budget, given when each began.
func (s *screen) wantFresh(t *testing.T, budget time.Duration, begins func(n int) time.Duration) {
	t.Helper()
	for i, g := range s.groups {
		if age := s.times[i] - begins(int(g.Seq-1000)); age > budget {
			t.Fatalf("group %d was delivered at the age of %v", g.Seq, age)
		}
	}
}

func TestTheFirstSingleFrameAfterARestIsDelivered(t *testing.T) {
	for _, period := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond, time.Second, 2 * time.Second} {
		for _, rest := range []time.Duration{2 * time.Second, 6 * time.Second, 25 * time.Second} {
			t.Run(fmt.Sprintf("%v/for %v", period, rest), func(t *testing.T) {
				wantNoneLost(t, "thumbnails", media.DefaultBudget, restingFrames(period, rest))
			})
		}
	}
}

func TestTheFirstFramesOfSoundAfterAMuteAreDelivered(t *testing.T) {
	for _, period := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond} {
		for rest, budget := range map[time.Duration]time.Duration{1500 * time.Millisecond: 1500 * time.Millisecond, 5 * time.Second: media.DefaultBudget, 25 * time.Second: media.DefaultBudget} {
			t.Run(fmt.Sprintf("%v/for %v", period, rest), func(t *testing.T) {
				wantNoneLost(t, "audio", budget, restingFrames(period, rest))
			})
		}
	}
}

// A mute that can cost no group is not worth a wait.
func TestSoundAfterABriefMuteIsNotHeldBack(t *testing.T) {
	m := pair(t)
	p := restingFrames(20*time.Millisecond, 1500*time.Millisecond)
	m.encode("in1", "news", "main", 0, nil).air("audio", p)
	s := m.view("audio", media.DefaultBudget)
	m.run(39*time.Second - m.clock())
	s.groups, s.times = nil, nil
	m.run(6 * time.Second)
	s.wantUnbroken(t, 0)
	s.wantFresh(t, 50*time.Millisecond, p.begins)
}

// stillWithin has a group that stops after some frames. The next begins so long after it should have, and the numbers go straight on.
func stillWithin(frames int, over time.Duration) programme {
	return programme{frames: cutting(22, frames), begins: func(n int) time.Duration {
		return stepAt(46*time.Second, over)(time.Duration(n) * 2 * time.Second)
	}}
}

func TestAnUndeclaredSourceGoesOnAfterAStillOrAMuteWithinAGroup(t *testing.T) {
	for _, over := range []time.Duration{time.Second, 2 * time.Second, 10 * time.Second} {
		for _, frames := range []int{1, 15, 40} {
			screen, sound := stillWithin(frames, over), stillWithin(frames, over)
			screen.stamp = func(at time.Duration) time.Duration { return at + at/40%(3*time.Millisecond) } // too uneven to be times of capture
			sound.unstamped = true
			for track, p := range map[string]programme{"video": screen, "audio": sound} {
				t.Run(fmt.Sprintf("%s/%v past the end of %d frames", track, over, frames), func(t *testing.T) {
					wantNoneLost(t, track, media.DefaultBudget, p)
				})
			}
		}
	}
}

// browserScreen has uneven timestamps, which its catalog vouches for, and finishes each group when it begins the next.
func browserScreen(p programme) programme {
	p.lingers, p.captured = true, true
	p.stamp = func(at time.Duration) time.Duration { return at + at/40%(3*time.Millisecond) }
	return p
}

// The group that holds the still is itself too long for the budget.
func TestAScreenWithTimesOfCaptureGoesOnAfterAnyStill(t *testing.T) {
	for _, over := range []time.Duration{2 * time.Second, 4 * time.Second, 15 * time.Second} {
		for _, frames := range []int{1, 15, 47, 50} {
			t.Run(fmt.Sprintf("%v past the end of %d frames", over, frames), func(t *testing.T) {
				m, p := pair(t), browserScreen(stillWithin(frames, over))
				m.airVideo("in1", "main", 0, p)
				s := m.view("video", media.DefaultBudget)
				if m.run(70 * time.Second); s.skipped() > 1 || s.now != contract.Flowing {
					t.Errorf("%d groups were skipped; signals: %v", s.skipped(), s.signals)
				}
				s.wantFresh(t, media.DefaultBudget, p.begins)
			})
		}
	}
}

func TestAScreenWithTimesOfCaptureThatFallsBehindIsLate(t *testing.T) {
	for name, sent := range map[string]func(time.Duration) time.Duration{
		"between groups": stepAt(46*time.Second, 4*time.Second), "within one": stepAt(45*time.Second, 4*time.Second), "with a backlog": heldUp(46*time.Second, 55*time.Second),
	} {
		for _, leap := range []time.Duration{0, 6 * time.Second} {
			t.Run(fmt.Sprintf("%s/leap of %v", name, leap), func(t *testing.T) {
				m, p := pair(t), browserScreen(programme{sent: sent})
				uneven := p.stamp
				p.stamp = func(at time.Duration) time.Duration { return stepAt(50*time.Second, leap)(uneven(at)) }
				m.airVideo("in1", "main", 0, p)
				s := m.view("video", media.DefaultBudget)
				if m.run(65*time.Second - m.clock()); len(s.groups) < 9 {
					t.Errorf("only %d groups came", len(s.groups))
				}
				s.wantFresh(t, media.DefaultBudget, func(n int) time.Duration { return time.Duration(n) * 2 * time.Second })
			})
		}
	}
}

// Its catalog says that its timestamps are times of capture, and they are times of sending. A still screen sends the same.
func TestASourceThatMistakesItsTimesOfSendingForCaptureIsSeenToBeLate(t *testing.T) {
	knownbug.Always(t, `came at the age of`)
	lags := stepAt(46*time.Second, 4*time.Second)
	m, p := pair(t), cutBy(func(int) int { return 50 })
	p.captured, p.sent, p.stamp = true, lags, lags
	m.airVideo("in1", "main", 0, p)
	s := m.view("video", media.DefaultBudget)
	m.run(40 * time.Second)
	s.wantWithinBudget(t, p)
}

func TestSinglePicturesWithTimesOfCaptureMayLowerTheirRate(t *testing.T) {
	m := pair(t)
	m.airVideo("in1", "main", 0, browserScreen(programme{frames: oneFrame, begins: func(n int) time.Duration {
		return time.Duration(n)*40*time.Millisecond + time.Duration(max(n-750, 0))*60*time.Millisecond
	}}))
	s := m.view("video", media.DefaultBudget)
	m.run(90*time.Second - m.clock())
	s.wantUnbroken(t, 0)
}

// The picture is still for 3.4 s. Without timestamps, a source that cut that group and then fell behind sends the same.
func TestAnUndeclaredScreenGoesOnAfterALongStill(t *testing.T) {
	failsIfGuessed(t, `\d+ groups were skipped`)
	m, p := pair(t), stillWithin(15, 2*time.Second)
	p.unstamped = true
	m.airVideo("in1", "main", 0, p)
	s := m.view("video", media.DefaultBudget)
	if m.run(90*time.Second - m.clock()); s.skipped() > 0 {
		t.Errorf("%d groups were skipped", s.skipped())
	}
}

// The source stalls for 8 s, and then sends what it has made at some multiple of its usual pace.
func TestABacklogIsNotTakenForARest(t *testing.T) {
	for name, p := range map[string]programme{
		"after a short group": {period: 2 * time.Second, frames: cutting(22, 15)},
		"single pictures":     {period: time.Second, frames: oneFrame},
		"frames of sound":     {period: 20 * time.Millisecond, frames: oneFrame},
	} {
		for _, pace := range []time.Duration{2, 5, 1000} {
			t.Run(fmt.Sprintf("%s/%d times", name, pace), func(t *testing.T) {
				m := pair(t)
				p.unstamped, p.sent = true, func(at time.Duration) time.Duration {
					if at < 46*time.Second {
						return at
					}
					return max(at, 54*time.Second+(at-46*time.Second)/pace)
				}
				m.encode("in1", "news", "main", 0, nil).air("side", p)
				s := m.view("side", media.DefaultBudget)
				if m.run(70*time.Second - m.clock()); s.now != contract.Flowing {
					t.Errorf("the signals were %v", s.signals)
				}
				s.wantFresh(t, media.DefaultBudget, func(n int) time.Duration { return time.Duration(n) * p.period })
			})
		}
	}
}

func TestLongGroupsAreSignalledWithinTenSeconds(t *testing.T) {
	for _, period := range []time.Duration{4 * time.Second, 6 * time.Second, 7 * time.Second, 8 * time.Second} {
		for _, dies := range []bool{false, true} {
			t.Run(fmt.Sprintf("%v/dies=%v", period, dies), func(t *testing.T) {
				m := pair(t)
				e := m.airVideo("in1", "main", 0, programme{declared: media.Declaration{Period: period, Whole: true}, period: period})
				s := m.view("video", 2*period)
				if m.run(41 * time.Second); len(s.signals) > 0 && s.now != contract.Flowing {
					t.Fatalf("the signals were %v", s.signals)
				}
				if e.gone = true; dies {
					e.leave(false)
				}
				if m.run(s.times[len(s.times)-1] + 9900*time.Millisecond - m.clock()); s.now != contract.Unavailable {
					t.Errorf("9.9 s after the last group, the signals are %v", s.signals)
				}
			})
		}
	}
}

// Every tenth picture is left out, or more, and the numbers don't count those.
func TestBriefRestsOfSingleFramesDoNotAddUp(t *testing.T) {
	for _, rest := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second} {
		t.Run(fmt.Sprint(rest), func(t *testing.T) {
			wantNoneLost(t, "thumbnails", media.DefaultBudget, programme{unstamped: true, period: time.Second, frames: oneFrame, begins: func(n int) time.Duration {
				return time.Duration(n)*time.Second + time.Duration(max(n-30, 0)/10)*rest
			}})
		})
	}
}

// It sends just what a source that has rested for 6 s would.
func TestVideoOfSingleFramesThatFallsBehindIsLateUntilItHasKeptPace(t *testing.T) {
	for _, period := range []time.Duration{40 * time.Millisecond, 100 * time.Millisecond, 500 * time.Millisecond, time.Second} {
		t.Run(fmt.Sprint(period), func(t *testing.T) {
			m := pair(t)
			m.airVideo("in1", "main", 0, programme{unstamped: true, period: period, frames: oneFrame, sent: stepAt(40*time.Second, 6*time.Second)})
			s := m.view("video", media.DefaultBudget)
			m.run(65*time.Second - m.clock())
			s.wantFresh(t, media.DefaultBudget, func(n int) time.Duration { return time.Duration(n) * period })
			if m.run(4 * time.Second); s.now != contract.Flowing {
				t.Errorf("the signals were %v", s.signals)
			}
		})
	}
}

// Each picture is sent when its time is over. The viewer's budget leaves 1 s beyond that.
func TestSingleFramesThatSlowSoonAfterTheyAreAskedForAreNotServedStale(t *testing.T) {
	for _, period := range []time.Duration{40 * time.Millisecond, 100 * time.Millisecond, 500 * time.Millisecond} {
		for _, speed := range []float64{0.3, 0.5, 0.7} {
			for _, slows := range []time.Duration{28300 * time.Millisecond, 29700 * time.Millisecond, 33400 * time.Millisecond} {
				t.Run(fmt.Sprintf("%v/%v at %v", period, speed, slows), func(t *testing.T) {
					m := pair(t)
					m.airVideo("in1", "main", 0, programme{unstamped: true, period: period, frames: oneFrame, sent: func(at time.Duration) time.Duration {
						return max(at+period, slows+time.Duration(float64(at+period-slows)/speed))
					}})
					s := m.view("video", period+time.Second)
					m.run(slows + 15*time.Second - m.clock())
					if s.wantFresh(t, period+time.Second, func(n int) time.Duration { return time.Duration(n) * period }); len(s.groups) == 0 {
						t.Error("no group came")
					}
				})
			}
		}
	}
}

// It goes from 25 frames a second to 10. A source that falls behind sends the same.
func TestSingleFramesThatLowerTheirRateAreDelivered(t *testing.T) {
	failsIfGuessed(t, `\d+ groups were skipped`)
	m := pair(t)
	m.airVideo("in1", "main", 0, programme{unstamped: true, frames: oneFrame, begins: func(n int) time.Duration {
		return time.Duration(n)*40*time.Millisecond + time.Duration(max(n-750, 0))*60*time.Millisecond
	}})
	s := m.view("video", media.DefaultBudget)
	if m.run(90*time.Second - m.clock()); s.skipped() > 0 {
		t.Errorf("%d groups were skipped", s.skipped())
	}
}

// evenCaptions come 1.5 s apart, pause for 7 s after the fifth, and go on.
var evenCaptions = programme{frames: oneFrame, begins: func(n int) time.Duration {
	at := 25*time.Second + time.Duration(n)*1500*time.Millisecond
	if n >= 4 {
		at += 100 * time.Millisecond
	}
	if n >= 5 {
		at += 7 * time.Second
	}
	return at
}}

// wantNew fails if any group from one on was dated before it was sent, or if there was a signal.
func (s *screen) wantNew(t *testing.T, from int) {
	t.Helper()
	if len(s.groups) < 20 || s.skipped() > 0 || len(s.signals) > 0 {
		t.Fatalf("%d groups came; signals: %v", len(s.groups), s.signals)
	}
	for i, g := range s.groups[from:] {
		if age := s.times[from+i] - g.Born.Sub(s.m.start); age > 100*time.Millisecond {
			t.Fatalf("caption %d has just been sent, and is %v old", from+i, age)
		}
	}
}

func TestCaptionsThatCameEvenlyAreNotDatedAnIntervalTooOldAfterAPause(t *testing.T) {
	single := programme{declared: media.Declaration{Period: 200 * time.Millisecond, Whole: true}, period: 200 * time.Millisecond, frames: oneFrame}
	for name, video := range map[string]programme{"long groups": {declared: byLibrary}, "single frames": single} {
		t.Run("beside "+name, func(t *testing.T) {
			m := pair(t)
			m.airVideo("in1", "main", 0, video).air("captions", evenCaptions)
			m.view("video", media.DefaultBudget)
			s := m.view("captions", media.DefaultBudget)
			m.run(45 * time.Second)
			s.wantNew(t, 5)
		})
	}
}

// watchEvenCaptions returns them as a viewer with a budget of 1 s gets them, who watches the video too.
func watchEvenCaptions(t *testing.T, catalog string) *screen {
	m := pair(t)
	e := m.airVideo("in1", "main", 0, programme{declared: byLibrary})
	e.air("captions", evenCaptions)
	m.view("video", media.DefaultBudget)
	m.view("catalog.json", media.DefaultBudget)
	s := m.view("captions", time.Second)
	if m.run(time.Second); catalog != "" {
		e.Info("catalog.json", media.Info{Timescale: 1000})
		e.Begin(m.now, "catalog.json", 1)
		e.Frame(m.now, "catalog.json", 1, media.AppendFrame(nil, 0, []byte(catalog)))
		e.End(m.now, "catalog.json", 1)
	}
	m.run(45 * time.Second)
	return s
}

func TestEvenCaptionsThatTheCatalogDoesNotListCoverNoTime(t *testing.T) {
	watchEvenCaptions(t, `{"video":{"renditions":{"video":{}}}}`).wantNew(t, 0)
}

// Until they pause, single pictures are sent just like them.
func TestEvenCaptionsCoverNoTimeWithoutACatalog(t *testing.T) {
	knownbug.Always(t, `groups came; signals|has just been sent`)
	watchEvenCaptions(t, "").wantNew(t, 0)
}

// Talkback, or captions word by word, come in brief groups that begin 5 s apart.
func TestBurstsWithRestsBetweenAreNotTooLong(t *testing.T) {
	for _, frames := range []int{5, 10} {
		t.Run(fmt.Sprint(frames, " frames"), func(t *testing.T) {
			m, p := pair(t), programme{period: 5 * time.Second, gap: 100 * time.Millisecond, frames: func(int) int { return frames }}
			p.begins = func(n int) time.Duration {
				return time.Duration(n)*p.period + time.Duration(n*n%3)*400*time.Millisecond
			}
			m.airVideo("in1", "main", 0, programme{declared: byLibrary}).air("talkback", p)
			m.view("video", media.DefaultBudget)
			s := m.view("talkback", media.DefaultBudget)
			m.run(time.Minute)
			s.wantUnbroken(t, 0)
			s.wantFresh(t, time.Duration(frames+1)*p.gap, p.begins)
		})
	}
}

func TestBurstsThatGrowToFillTheirTimeAreTooLong(t *testing.T) {
	m := pair(t)
	frames := func(n int) int { return map[bool]int{true: 5, false: 50}[n < 10] }
	m.encode("in1", "news", "main", 0, nil).air("talkback", programme{period: 5 * time.Second, gap: 100 * time.Millisecond, frames: frames})
	s := m.view("talkback", media.DefaultBudget)
	if m.run(45 * time.Second); s.now != contract.TooLong {
		t.Errorf("the signals were %v", s.signals)
	}
}
