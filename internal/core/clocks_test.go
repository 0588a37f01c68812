package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

// Every frame is on time and every number in order. Only the timestamps leap.
func TestALeapInTheTimestampsCostsNothing(t *testing.T) {
	const ms = time.Millisecond
	for name, d := range declarations {
		for _, gap := range []time.Duration{40 * ms, time.Second} {
			if d.Frames > 0 {
				d.Frames = int(d.Period / gap)
			}
			for _, leap := range []time.Duration{0, 400 * ms, 800 * ms, 1500 * ms, 3000 * ms, 8000 * ms, time.Hour, -800 * ms, -1500 * ms, -5000 * ms} {
				for _, into := range []time.Duration{0, 300 * ms, 1700 * ms} {
					t.Run(fmt.Sprintf("%s/a frame every %v/%v at %v", name, gap, leap, into), func(t *testing.T) {
						m := pair(t)
						p := programme{declared: d, gap: gap, stamp: stepAt(40*time.Second+into, leap)}
						m.airVideo("in1", "main", 0, p)
						m.airVideo("in2", "backup", 100, p)
						s := m.view("video", 3*time.Second)
						m.run(46 * time.Second)
						s.wantUnbroken(t, 0)
					})
				}
			}
		}
	}
}

func TestABacklogIsOldThoughItsTimestampsLeap(t *testing.T) {
	const ms = time.Millisecond
	for name, d := range declarations {
		for _, at := range []time.Duration{40300 * ms, 42000 * ms, 44000 * ms, 44300 * ms, 45700 * ms} {
			for _, leap := range []time.Duration{800 * ms, 1200 * ms, 1500 * ms, 3000 * ms} {
				t.Run(fmt.Sprintf("%s/%v at %v", name, leap, at), func(t *testing.T) {
					m := pair(t)
					m.airVideo("in1", "main", 0, programme{declared: d, sent: stepAt(40*time.Second, 2600*ms), stamp: stepAt(at, leap)})
					s := m.view("video", media.DefaultBudget)
					if m.run(36 * time.Second); s.groups[len(s.groups)-1].Seq != 1019 {
						t.Errorf("group %d was delivered, 2.6 s late", s.groups[len(s.groups)-1].Seq)
					}
				})
			}
		}
	}
}

// The picture is still for 1.2 s at 44 s, so the later groups begin that much after their numbers say.
func TestAStillPictureAddsNoLateness(t *testing.T) {
	const still = 1200 * time.Millisecond
	for name, sent := range map[string]func(time.Duration) time.Duration{
		"on time":          unchanged,
		"late":             stepAt(40*time.Second, 400*time.Millisecond),
		"after a hiccup":   heldUp(42*time.Second, 42*time.Second+still),
		"inside a backlog": heldUp(41*time.Second, 47*time.Second),
	} {
		t.Run(name, func(t *testing.T) {
			m := pair(t)
			m.airVideo("in1", "main", 0, programme{sent: sent, begins: func(n int) time.Duration {
				return stepAt(44*time.Second, still)(time.Duration(n) * 2 * time.Second)
			}})
			s := m.view("video", 3*time.Second)
			m.run(28 * time.Second)
			s.groups, s.times, s.signals = nil, nil, nil
			m.run(8 * time.Second)
			s.wantUnbroken(t, 0)
		})
	}
}

// After a splice the keyframes come earlier. Numbers go by the timestamps, so one group is missed and the rest begin late in their periods.
// hitless publish holds the first of those back until the next keyframe shows where the boundaries now are.
func TestBoundariesThatMoveAreNoLateness(t *testing.T) {
	for _, later := range []time.Duration{1880 * time.Millisecond, 1600 * time.Millisecond, 800 * time.Millisecond} {
		for held, skips := range map[time.Duration]int{0: 0, 2 * time.Second: 1, 4 * time.Second: 2} {
			for _, names := range [][]string{{"in1"}, {"in1", "in2"}} {
				t.Run(fmt.Sprintf("by %v/held for %v/%d sources", later, held, len(names)), func(t *testing.T) {
					m := pair(t)
					p := programme{
						declared: byLibrary,
						begins: func(n int) time.Duration {
							return stepAt(40*time.Second, later)(time.Duration(n) * 2 * time.Second)
						},
						sent: heldUp(40*time.Second, 40*time.Second+later+held),
					}
					for i, name := range names {
						m.airVideo(name, name, uint32(100*i), p)
					}
					s := m.view("video", 3*time.Second)
					if m.run(time.Minute); held == 0 {
						s.wantUnbroken(t, 0)
					} else if s.skipped() > skips || s.longestGap() > held+6*time.Second {
						t.Errorf("%d groups were skipped, and the longest gap was %v", s.skipped(), s.longestGap())
					}
				})
			}
		}
	}
}

// The main source is sound. The standby has the same numbers, and timestamps that run at another rate.
func TestAStandbysTimescaleDisturbsNoSoundSource(t *testing.T) {
	for _, period := range []time.Duration{time.Second, 2 * time.Second} {
		main := media.Declaration{Period: period, Whole: true}
		for name, d := range map[string]media.Declaration{"library": main, "URL": {Period: period}, "undeclared": {}} {
			for _, rate := range []float64{1, 0.01, 0.5, 44100.0 / 48000, 0.965, 0.98, 1.02, 1.035, 48000.0 / 44100, 2, 1e6 / 90000.0} {
				t.Run(fmt.Sprintf("%v/%s/%.3f", period, name, rate), func(t *testing.T) {
					m := pair(t)
					m.airVideo("in1", "main", 0, programme{declared: main, period: period})
					m.airVideo("in2", "backup", 100, programme{declared: d, period: period, stamp: func(at time.Duration) time.Duration { return time.Duration(float64(at) * rate) }})
					s := m.view("video", period+time.Second)
					m.run(90 * time.Second)
					s.wantUnbroken(t, 0)
				})
			}
		}
	}
}

func TestAStandbyThatIsNumberedAheadDisturbsNoSoundSource(t *testing.T) {
	for name, d := range declarations {
		for _, ahead := range []int{0, 1, 3, 20} {
			// begin has the standby restart ahead, or join for the first time.
			begin := func(t *testing.T, restarts bool) (m *mesh, main, backup *encoder, s *screen) {
				m = pair(t)
				main, s = m.airVideo("in1", "main", 0, programme{declared: d}), m.view("video", media.DefaultBudget)
				if restarts {
					backup = m.airVideo("in2", "backup", 100, programme{declared: d})
					m.run(10 * time.Second)
					backup.leave(false)
				} else {
					m.run(25 * time.Second)
				}
				backup = m.airVideo("in2", "backup", 100, programme{declared: d, ahead: ahead})
				m.run(11 * time.Second)
				return m, main, backup, s
			}
			for _, restarts := range []bool{true, false} {
				t.Run(fmt.Sprintf("%s/%d/restarts=%v", name, ahead, restarts), func(t *testing.T) {
					if !restarts && ahead > 0 {
						knownbug.Always(t, "were skipped") // it looks just like the next test's standby, and freshness wins
					}
					m, _, backup, s := begin(t, restarts)
					m.link("in1", "in2")
					joiner := m.watch("in2", "news", "video")
					m.run(10 * time.Second)
					backup.leave(false)
					m.run(30 * time.Second)
					s.wantUnbroken(t, 0)
					joiner.wantUnbroken(t, 0)
				})
			}
			t.Run(fmt.Sprintf("%s/%d/it still stands by", name, ahead), func(t *testing.T) {
				m, main, _, s := begin(t, true)
				main.leave(false)
				m.run(10 * time.Second)
				if s.wantUnbroken(t, ahead); s.longestGap() > 3*time.Second {
					t.Errorf("playback stopped for %v", s.longestGap())
				}
			})
		}
	}
}

// Viewers have moved to a first standby that is numbered ahead. The main source has kept pace for over 20 s, so it is served even if it is late.
func TestASourceThatKeptPaceIsServedSoonAfterAStandbyThatLedItStops(t *testing.T) {
	for name, d := range declarations {
		for _, ahead := range []int{1, 2, 3, 20} {
			for _, alone := range []time.Duration{9 * time.Second, 25 * time.Second} {
				t.Run(fmt.Sprintf("%s/%d/alone for %v", name, ahead, alone), func(t *testing.T) {
					m := pair(t)
					m.airVideo("in1", "main", 0, programme{declared: d})
					s := m.view("video", media.DefaultBudget)
					m.run(alone)
					backup := m.airVideo("in2", "backup", 100, programme{declared: d, ahead: ahead})
					m.run(6 * time.Second)
					backup.leave(false)
					m.run(2 * time.Second)
					s.groups, s.times = nil, nil
					m.run(8 * time.Second)
					// One that has not kept pace for so long may be a backlog.
					if served, want := len(s.groups) >= 2, alone > 20*time.Second; served != want && (want || ahead > 1) {
						t.Errorf("%d groups came from 2 to 10 s after the standby stopped; signals: %v", len(s.groups), s.signals)
					}
				})
			}
		}
	}
}

// Only another relay has watched the main source for 20 s. The viewer joins before the standby comes, or after.
func TestAnEdgeThatHasJustComeIsToldThatASourceKeptPace(t *testing.T) {
	for name, d := range declarations {
		for _, before := range []bool{true, false} {
			for _, alone := range []time.Duration{9 * time.Second, 30 * time.Second} {
				t.Run(fmt.Sprintf("%s/joins before=%v/alone for %v", name, before, alone), func(t *testing.T) {
					m := pair(t)
					m.airVideo("in1", "main", 0, programme{declared: d})
					first := m.watch("in1", "news", "video")
					m.run(alone - 5*time.Second)
					var s *screen
					if before {
						s = m.view("video", media.DefaultBudget)
					}
					m.run(5 * time.Second)
					backup := m.airVideo("in2", "backup", 100, programme{declared: d, ahead: 3})
					if m.run(3 * time.Second); !before {
						s = m.view("video", media.DefaultBudget)
					}
					m.run(3 * time.Second)
					first.watch.Close(m.now)
					m.run(4 * time.Second)
					backup.leave(false)
					m.run(2 * time.Second)
					s.groups, s.times = nil, nil
					m.run(8 * time.Second)
					if served, want := len(s.groups) >= 2, alone > 20*time.Second; served != want {
						t.Errorf("%d groups came from 2 to 10 s after the standby stopped; signals: %v", len(s.groups), s.signals)
					}
				})
			}
		}
	}
}

// The standby has been 5 s late since its first frame, while nobody watched. It has never been the last source.
func TestALateStandbyThatNobodyWatchedWaitsLikeAnyLastSource(t *testing.T) {
	for _, period := range []time.Duration{500 * time.Millisecond, 2 * time.Second} {
		t.Run(fmt.Sprint(period), func(t *testing.T) {
			p := programme{declared: media.Declaration{Period: period, Whole: true}, period: period}
			m := pair(t)
			main := m.airVideo("in1", "main", 0, p)
			p.sent = stepAt(0, 5*time.Second)
			m.airVideo("in2", "backup", 100, p)
			m.run(40 * time.Second)
			s := m.view("video", media.DefaultBudget)
			m.run(6 * time.Second)
			main.leave(false)
			m.run(18 * time.Second)
			for i, g := range s.groups {
				if age := s.times[i] - time.Duration(g.Seq-1000)*period; age > media.DefaultBudget {
					t.Fatalf("group %d of %s came at the age of %v", g.Seq, g.Source, age)
				}
			}
			s.groups = nil
			if m.run(8 * time.Second); len(s.groups) == 0 {
				t.Error("the last source is not served after 20 s")
			}
		})
	}
}

// The main source has been late since its first frame, and nothing shows that until the standby comes.
func TestAPunctualStandbyShowsThatASourceHasAlwaysBeenLate(t *testing.T) {
	for name, d := range declarations {
		for _, late := range []time.Duration{2500 * time.Millisecond, 6 * time.Second} {
			t.Run(fmt.Sprintf("%s/by %v", name, late), func(t *testing.T) {
				m := pair(t)
				m.airVideo("in1", "main", 0, programme{declared: d, sent: stepAt(0, late)})
				s := m.view("video", media.DefaultBudget)
				m.run(41 * time.Second)
				m.airVideo("in2", "backup", 100, programme{declared: d})
				m.run(6 * time.Second)
				s.groups, s.times, s.signals = nil, nil, nil
				m.run(10 * time.Second)
				s.wantUnbroken(t, 0)
				for i, g := range s.groups {
					if age := s.times[i] - time.Duration(g.Seq-1000)*2*time.Second; age > media.DefaultBudget {
						t.Fatalf("group %d was delivered at the age of %v", g.Seq, age)
					}
				}
			})
		}
	}
}

// Without timestamps, half speed arrives just as longer groups would.
func TestASlowSourceWithoutTimestampsIsNotServedStale(t *testing.T) {
	for name, p := range map[string]programme{
		"a period in its URL":            {declared: media.Declaration{Period: 2 * time.Second}, period: 2 * time.Second},
		"a period and a frame a group":   {declared: media.Declaration{Period: 100 * time.Millisecond}, period: 100 * time.Millisecond, gap: 100 * time.Millisecond},
		"undeclared, a frame a group":    {period: 100 * time.Millisecond, gap: 100 * time.Millisecond},
		"undeclared, a frame of sound":   {period: 20 * time.Millisecond, gap: 20 * time.Millisecond},
		"undeclared, a picture a second": {period: time.Second, gap: time.Second},
		"undeclared, many frames":        {period: 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			m := pair(t)
			p.unstamped, p.sent = true, func(at time.Duration) time.Duration { return max(at, 2*at-36*time.Second) }
			m.airVideo("in1", "main", 0, p)
			s := m.view("video", media.DefaultBudget)
			if m.run(50 * time.Second); p.declared.Period > 0 {
				m.run(time.Minute) // any other may by now have lowered its frame rate
			}
			last := len(s.groups) - 1
			if age := s.times[last] - time.Duration(s.groups[last].Seq-1000)*p.period; age > media.DefaultBudget {
				t.Errorf("at %v a group was delivered at the age of %v", s.times[last], age)
			}
		})
	}
}

// The source is silent for 10 s, and its numbers go on. Then it sends its backlog, or else it was resting.
func TestABacklogOfSinglePicturesWithoutTimestampsIsOld(t *testing.T) {
	const stops, lasts = 28 * time.Second, 10 * time.Second
	for _, period := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond, time.Second} {
		for _, c := range []struct {
			track string
			rests bool
		}{{"video", false}, {"video", true}, {"thumbnails", true}} {
			track, rests := c.track, c.rests
			t.Run(fmt.Sprintf("%v/%s/rests=%v", period, track, rests), func(t *testing.T) {
				if track == "video" && rests { // it sends just what video that has fallen behind would
					failsIfGuessed(t, "the last group came at")
				}
				m := pair(t)
				p := programme{unstamped: true, period: period, gap: period, begins: func(n int) time.Duration { return time.Duration(n) * period }}
				if p.sent = heldUp(stops, stops+lasts); rests {
					p.begins = func(n int) time.Duration { return stepAt(stops, lasts)(time.Duration(n) * period) }
				}
				m.encode("in1", "news", "main", 0, nil).air(track, p)
				s := m.view(track, media.DefaultBudget)
				m.run(stops + lasts + 3*time.Second - m.clock())
				for i, g := range s.groups {
					if age := s.times[i] - p.begins(int(g.Seq-1000)); age > media.DefaultBudget {
						t.Fatalf("group %d was delivered at the age of %v", g.Seq, age)
					}
				}
				if last := s.times[len(s.times)-1]; m.clock()-last > period {
					t.Errorf("the last group came at %v", last)
				}
			})
		}
	}
}

// A picture is sent when the time that it covers is over.
func TestTheFirstSinglePicturesAreAsOldAsTheTimeThatTheyCover(t *testing.T) {
	m := pair(t)
	m.airVideo("in1", "main", 0, programme{period: time.Second, gap: time.Second})
	s := m.view("video", media.DefaultBudget)
	m.run(8500 * time.Millisecond)
	for _, g := range s.groups[1:] { // nothing has shown the period before the second
		if sent := m.start.Add(time.Duration(g.Seq-1000) * time.Second); sent.Sub(g.Born) < 950*time.Millisecond {
			t.Errorf("group %d began %v before it was sent", g.Seq, sent.Sub(g.Born))
		}
	}
}

// The standby's first groups are a backlog, which is stamped as it comes.
func TestAStandbyThatBeginsWithABacklogDisturbsNoSoundSource(t *testing.T) {
	for _, groups := range []int{2, 3, 7, 12} {
		for _, takes := range []time.Duration{0, 10 * time.Millisecond, 30 * time.Millisecond, 100 * time.Millisecond, 700 * time.Millisecond, 3 * time.Second} {
			for _, gap := range []time.Duration{40 * time.Millisecond, 500 * time.Millisecond} {
				t.Run(fmt.Sprintf("%d groups in %v/a frame every %v", groups, takes, gap), func(t *testing.T) {
					m := pair(t)
					m.airVideo("in1", "main", 0, programme{unstamped: true, gap: gap})
					s := m.view("video", media.DefaultBudget)
					m.run(11 * time.Second)
					from, to := 34*time.Second, 34*time.Second+time.Duration(groups)*2*time.Second+830*time.Millisecond
					m.airVideo("in2", "backup", 100, programme{unstamped: true, gap: gap, sent: func(at time.Duration) time.Duration {
						return max(at, to+time.Duration(float64(takes)*float64(at-from)/float64(to-from)))
					}})
					m.run(to + 12*time.Second - m.clock())
					m.link("in1", "in2")
					m.run(time.Second)
					joiner := m.watch("in2", "news", "video")
					m.run(20 * time.Second)
					s.wantUnbroken(t, 0)
					joiner.wantUnbroken(t, 0)
				})
			}
		}
	}
}

// A source without timestamps stalls in its first group. Its backlog comes on all its streams at once, in two flights.
func TestABacklogOfGroupsSideBySideTeachesNoPeriod(t *testing.T) {
	m := pair(t)
	e := m.encode("in1", "news", "main", 0, nil)
	s := m.view("video", media.DefaultBudget)
	m.run(2 * time.Second)
	e.Info("video", media.Info{Timescale: 90000, Unstamped: true})
	stamps, sent := map[media.Seq]int64{}, map[media.Seq]int{}
	send := func(seq media.Seq, upTo int) {
		for ; sent[seq] < upTo; sent[seq]++ {
			if sent[seq] == 0 {
				e.Begin(m.now, "video", seq)
			}
			e.Frame(m.now, "video", seq, media.AppendFrame(nil, 90*m.clock().Milliseconds()-stamps[seq], nil))
			stamps[seq] = 90 * m.clock().Milliseconds()
		}
		if upTo == 50 {
			e.End(m.now, "video", seq)
		}
	}
	send(1012, 1)
	m.run(13500 * time.Millisecond)
	for _, upTo := range []int{25, 50} {
		for seq := media.Seq(1012); seq <= 1018; seq++ {
			send(seq, upTo)
		}
		m.run(180 * time.Millisecond)
	}
	e.air("video", programme{unstamped: true})
	e.tracks["video"].informed = true
	m.run(3 * time.Second)
	s.groups, s.times, s.signals = nil, nil, nil
	m.run(10 * time.Second)
	s.wantUnbroken(t, 0)
}

// The main source was once late, which the edge remembers. The standby later begins with a backlog.
func TestAStandbysBacklogDisturbsNoSourceThatOnceWasLate(t *testing.T) {
	m := pair(t)
	m.airVideo("in1", "main", 0, programme{unstamped: true, sent: heldUp(0, 27500*time.Millisecond)})
	backup := m.airVideo("in2", "backup", 100, programme{unstamped: true})
	s := m.view("video", media.DefaultBudget)
	m.run(19 * time.Second)
	backup.leave(false)
	m.airVideo("in2", "third", 100, programme{unstamped: true, sent: func(at time.Duration) time.Duration { return max(at, 56*time.Second+(at-42*time.Second)/5) }})
	m.run(time.Minute)
	s.wantUnbroken(t, 0)
}

// The source has no timestamps, but a period in its URL. Its first groups are a backlog.
func TestABacklogsPaceDoesNotOutvoteADeclaredPeriod(t *testing.T) {
	m := pair(t)
	m.airVideo("in1", "main", 0, programme{declared: byURL, unstamped: true, sent: func(at time.Duration) time.Duration { return max(at, 30*time.Second+(at-24*time.Second)/5) }})
	s := m.view("video", media.DefaultBudget)
	m.run(20 * time.Second)
	s.groups, s.times, s.signals = nil, nil, nil
	m.run(10 * time.Second)
	s.wantUnbroken(t, 0)
}
