package send_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

func TestStockViewerHasItsSignalInTimeOnAnySlowLine(t *testing.T) {
	for _, line := range []float64{0.06, 0.1, 0.2, 0.3, 0.4, 0.5, 0.7, 0.9} {
		for asked := time.Duration(0); asked < 4*time.Second; asked += 300 * ms {
			hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
				sink, c := r.Sink("video"), r.Connect(line, false)
				played := make(chan struct{})
				go func() {
					defer close(played)
					for seq := range media.Seq(8) {
						g := &media.Group{Seq: seq, Born: time.Now(), Frames: slices.Repeat([]media.Frame{hubtest.Frame}, hubtest.Frames), Size: hubtest.Frames * len(hubtest.Frame)}
						time.Sleep(hubtest.Period)
						sink.Deliver(g)
					}
				}()
				hubtest.Sleep(asked)
				control := c.Watch("video", lite.Terms{})
				<-played
				hubtest.Sleep(0)
				// The signal is behind everything that was written.
				if seen := max(control.EndedAt, c.Drained.Sub(r.Start)) - asked; control.End != "unavailable" || seen > 10*time.Second {
					r.Errorf("line %v, asked at %v: %q after %v", line, asked, control.End, seen)
				}
			})
		}
	}
}

// The source dies within group 1. The standby, which lags by skew, takes over after a delay.
func TestStreamOnATightLineResumesWithinThreeSeconds(t *testing.T) {
	const step = hubtest.Period / hubtest.Frames
	for _, skew := range []time.Duration{0, 200 * ms, 400 * ms} {
		for _, delay := range []time.Duration{100 * ms, 300 * ms, 600 * ms} {
			for had := range hubtest.Frames {
				hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
					sink, c := r.Sink("video"), r.Connect(1.3, true)
					c.WatchWithNotices(lite.Terms{})
					hubtest.Play(sink, 0, 0)
					born := hubtest.Open(sink, 1, had).Born
					fault := time.Since(r.Start)
					hubtest.Sleep(delay)
					sink.Cut()
					for seq := media.Seq(1); seq < 4; seq, born = seq+1, born.Add(hubtest.Period) {
						g := &media.Group{Seq: seq, Born: born}
						sink.Open(seq, born)
						for i := range hubtest.Frames {
							hubtest.Extend(sink, g, 1, time.Until(born.Add(skew+time.Duration(i+1)*step)))
						}
						sink.Deliver(g)
					}
					all := c.Records(1)[1:]
					if i := slices.IndexFunc(all, func(g hubtest.Record) bool { return g.End == "fin" }); i < 0 {
						r.Errorf("skew %v, delay %v, %d frames: nothing came", skew, delay, had)
					} else if g := all[i]; g.At-fault > 3*time.Second || g.Seq > 2 {
						r.Errorf("skew %v, delay %v, %d frames: group %d came after %v", skew, delay, had, g.Seq, g.At-fault)
					}
				})
			}
		}
	}
}

// A mover is sent a backlog, and a third of the groups lose a packet.
func TestQUICGroupsFinishInOrderUnderLoss(t *testing.T) {
	const rtt, count = 40 * ms, 24
	for _, length := range []time.Duration{100 * ms, 250 * ms, 500 * ms, time.Second, hubtest.Period} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			random := rand.New(rand.NewPCG(uint64(length), 0))
			sink, c := r.SinkWith("video", length), r.Connect(0, false)
			c.Over, c.RoundTrip = transport.QUIC, rtt
			c.Repair = func() time.Duration { return []time.Duration{rtt * 3 / 2, 0, 0}[random.IntN(3)] }
			terms := lite.Terms{MaxLatency: 10 * time.Second, Start: lite.At(0)}
			r.Connect(0, false).Watch("video", terms)
			for seq := range media.Seq(count) {
				if seq == 4 {
					c.WatchWithNotices(terms)
				}
				born := time.Now()
				hubtest.Sleep(length)
				sink.Deliver(&media.Group{Seq: seq, Born: born, Frames: []media.Frame{hubtest.Frame}, Size: len(hubtest.Frame)})
			}
			hubtest.Sleep(time.Second)
			got := c.Records(1)
			for i, g := range got {
				if g.Seq != media.Seq(i) || g.End != "fin" || i > 0 && g.At <= got[i-1].At {
					r.Errorf("groups of %v: %d:%s@%v is out of order", length, g.Seq, g.End, g.At)
				}
			}
			if len(got) != count || got[count-1].At > count*length+2*rtt {
				r.Errorf("groups of %v: %d came, the last at %v", length, len(got), got[len(got)-1].At)
			}
		})
	}
}

// An overloaded network can stretch a round trip to the length of an ordinary group.
func TestQUICGroupsFinishInOrderWhenTheRoundTripSwells(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.SinkWith("video", hubtest.Period), r.Connect(0, false)
		c.Over, c.RoundTrip = transport.QUIC, hubtest.Period*3/5
		repairs := []time.Duration{0, 0, 2 * c.RoundTrip}
		c.Repair = func() (took time.Duration) {
			took, repairs = repairs[0], append(repairs[1:], 0)
			return took
		}
		c.WatchWithNotices(lite.Terms{MaxLatency: 30 * time.Second})
		for seq := range media.Seq(6) {
			born := time.Now()
			hubtest.Sleep(hubtest.Period)
			sink.Deliver(&media.Group{Seq: seq, Born: born, Frames: []media.Frame{hubtest.Frame}, Size: len(hubtest.Frame)})
		}
		hubtest.Sleep(2 * hubtest.Period)
		if got := c.Records(1); len(got) != 6 || !slices.IsSortedFunc(got, func(a, b hubtest.Record) int { return int(a.At - b.At) }) {
			r.Errorf("the groups ended as %v", got)
		}
	})
}

func TestStockViewerKeepsUpWithGroupsShorterThanItsRoundTrip(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		const length, count = 20 * ms, 500
		sink, c := r.SinkWith("audio", length), r.Connect(0, false)
		c.RoundTrip = 80 * ms
		c.Watch("audio", lite.Terms{})
		for seq := range media.Seq(count) {
			born := time.Now()
			hubtest.Sleep(length)
			sink.Deliver(&media.Group{Seq: seq, Born: born, Frames: []media.Frame{hubtest.Frame}, Size: len(hubtest.Frame)})
		}
		hubtest.Sleep(5 * time.Second)
		got := slices.DeleteFunc(c.Records(1), func(g hubtest.Record) bool {
			return g.End != "fin" || g.At > time.Duration(g.Seq+1)*length+3*c.RoundTrip
		})
		if len(got) != count {
			r.Errorf("%d groups of %d came in good time", len(got), count)
		}
	})
}

func TestJoinerOnATightLineLosesNoGroupThatItCouldHaveHad(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(1.2, false)
		hubtest.Play(sink, 0, 0)
		time.AfterFunc(1500*ms, func() {
			c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
			c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 1, Path: "news", Track: "video"})
		})
		hubtest.Play(sink, 1, 3)
		hubtest.Sleep(hubtest.Period)
		c.Expect("0:stale@3.8s 1:fin@5.7s 2:fin@7.7s 3:fin@9.7s")
	})
}

// The bytes of a group that was too late make the next one start late too.
func TestOneLateGroupDoesNotCostAStreamThoseAfterIt(t *testing.T) {
	for _, line := range []float64{1.02, 1.1, 1.2, 1.3} {
		for asked := 50 * ms; asked < hubtest.Period; asked += 100 * ms {
			hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
				sink, c := r.Sink("video"), r.Connect(line, true)
				hubtest.Play(sink, 0, 0)
				time.AfterFunc(asked, func() {
					c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 1, Path: "news", Track: "video"})
					c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
				})
				hubtest.Play(sink, 1, 4)
				hubtest.Sleep(hubtest.Period)
				if got := c.Finished(2); len(got) != 3 {
					r.Errorf("line %v, asked after %v: of groups 2 to 4 came %v", line, asked, got)
				}
			})
		}
	}
}

// The first group comes 5 s after the request, and slow start and a timeout hold up its first part.
func TestOneSlowTrialDoesNotCostAStockViewerItsSubscription(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(4, false)
		c.RoundTrip = 80 * ms
		control := c.Watch("video", lite.Terms{})
		hubtest.Sleep(5 * time.Second)
		c.Drained = time.Now().Add(750 * ms)
		sink.Deliver(&media.Group{Born: time.Now().Add(-hubtest.Period), Frames: slices.Repeat([]media.Frame{hubtest.Frame}, hubtest.Frames), Size: hubtest.Frames * len(hubtest.Frame)})
		hubtest.Play(sink, 1, 1)
		hubtest.Sleep(time.Second)
		if got := c.Finished(0); len(got) != 2 || control.End != "" {
			r.Errorf("groups %v came, and the subscription ended as %q", got, control.End)
		}
	})
}

// The source dies as group 2 begins, and the line takes 0.95 s for a group.
func TestAStockViewersSecondCopyIsConfirmedThoughThePromiseToResumeIsAtRisk(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(2.1, false)
		c.RoundTrip = 80 * ms
		c.Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 1)
		hubtest.FailOver(sink, 2, 0, 0)
		if late := c.Lateness(2); len(late) != 3 || (late[1]-late[0]).Abs() > c.RoundTrip/2 {
			r.Errorf("the groups were late by %v; want each to be confirmed", late)
		}
	})
}

func TestTCPIsRestartedOnceWhenItPacesFarBelowWhatTheLineHasCarried(t *testing.T) {
	for pacing, want := range map[float64]int{0.75: 0, 0.4: 1} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			sink, c := r.Sink("video"), r.Connect(3, false)
			c.Watch("video", lite.Terms{})
			hubtest.Play(sink, 0, 1)
			hubtest.Sleep(time.Second)
			c.Pacing = pacing * 3 * hubtest.Bitrate / 8
			c.SetLine(pacing * 3) // and the line really is that slow
			hubtest.Play(sink, 2, 5)
			if c.Restarts != want {
				r.Errorf("at %v of the rate there were %d restarts", pacing, c.Restarts)
			}
		})
	}
}

func TestMoverWithNoticesHasItsBacklogWithoutARoundTrip(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(0, false)
		terms := lite.Terms{MaxLatency: 10 * time.Second, Start: lite.At(0)}
		r.Connect(0, false).Watch("video", terms)
		hubtest.Play(sink, 0, 1)
		c.RoundTrip = 200 * ms
		c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
		c.Watch("video", terms)
		hubtest.Sleep(time.Second)
		c.Expect("0:fin@4s 1:fin@4s")
	})
}

// A busy machine answers late, and a viewer far into the burst has half of its budget
// left. A hiccup costs it two groups.
func TestSlowAnswersAfterALostGroupAreNoSlowLine(t *testing.T) {
	for _, stock := range []bool{true, false} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			sink, c := r.Sink("video"), r.Connect(0, false)
			c.Sluggish = 250 * ms
			if stock {
				c.Watch("video", lite.Terms{})
			} else {
				c.WatchWithNotices(lite.Terms{})
			}
			second := map[bool]float64{true: 0.3, false: 1.8}[stock] // a stock viewer is first sent an eighth
			for seq, line := range []float64{0, 1.8, second, 0, 0, 0} {
				hubtest.Sleep(hubtest.Period)
				c.SetLine(line)
				sink.Deliver(&media.Group{
					Seq: media.Seq(seq), Born: time.Now().Add(-3 * time.Second),
					Frames: slices.Repeat([]media.Frame{hubtest.Frame}, hubtest.Frames), Size: hubtest.Frames * len(hubtest.Frame),
				})
				synctest.Wait()
			}
			hubtest.Sleep(time.Second)
			var got []media.Seq
			for _, g := range c.Records(1) {
				if g.End == "fin" {
					got = append(got, g.Seq)
				}
			}
			if want := []media.Seq{0, 3, 4, 5}; !slices.Equal(got, want) {
				r.Errorf("stock %v: groups %v came, want %v", stock, got, want)
			}
		})
	}
}

// The line stops just before group 1 is sent, and is as quick as ever afterwards.
func TestOneStallOfTheLineCostsOnlyTheGroupThatItMadeStale(t *testing.T) {
	for _, count := range []int{1, hubtest.Frames} {
		for _, library := range []bool{false, true} {
			for stall := 2200 * ms; stall <= 3500*ms; stall += 100 * ms {
				hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
					sink, c := r.Sink("video"), r.Connect(10, false)
					if library {
						c.WatchWithNotices(lite.Terms{})
					} else {
						c.Watch("video", lite.Terms{})
					}
					for seq := range media.Seq(5) {
						g := &media.Group{Seq: seq, Born: time.Now(), Frames: slices.Repeat([]media.Frame{hubtest.Frame}, count), Size: count * len(hubtest.Frame)}
						hubtest.Sleep(hubtest.Period)
						if seq == 1 {
							c.Drained = time.Now().Add(stall)
						}
						sink.Deliver(g)
					}
					hubtest.Sleep(time.Second)
					got := slices.DeleteFunc(c.Records(1), func(g hubtest.Record) bool { return g.End != "fin" || g.Seq < 2 })
					if len(got) != 3 {
						r.Errorf("%d frames, library %v, a stall of %v: %d of the last three groups came", count, library, stall, len(got))
					}
				})
			}
		}
	}
}

func TestShortGroupsCatchUpFromABacklogThatIsNearlyStale(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		const length, backlog, count = 40 * ms, 150, 200
		sink, c := r.SinkWith("video", length), r.Connect(0, false)
		c.Sluggish = 80 * ms // behind a proxy, which hides the round trip from TCP
		c.WatchWithNotices(lite.Terms{Start: lite.At(0)})
		small := media.Frame(media.AppendFrame(nil, 0, make([]byte, 300)))
		for seq := range media.Seq(count) {
			born := r.Start.Add(time.Duration(seq) * length)
			if seq >= backlog { // the relay is paused until then
				hubtest.Sleep(time.Until(born.Add(length)))
				sink.Deliver(&media.Group{Seq: seq, Born: born, Frames: []media.Frame{small}, Size: len(small)})
			}
			for old := media.Seq(0); seq == backlog-1 && old <= seq; old++ {
				time.Sleep(time.Until(born.Add(length)))
				sink.Deliver(&media.Group{Seq: old, Born: r.Start.Add(time.Duration(old) * length), Frames: []media.Frame{small}, Size: len(small)})
			}
		}
		hubtest.Sleep(3 * c.Sluggish)
		if got := c.Records(1); got[len(got)-1].Seq != count-1 {
			r.Errorf("the viewer is at group %d of %d", got[len(got)-1].Seq, count)
		}
	})
}

// Two quick captions make a track's period seem short, though few groups are waiting.
func TestAMoverGetsEveryCaptionThatCanArriveInTime(t *testing.T) {
	for _, rtt := range []time.Duration{40 * ms, 120 * ms, 200 * ms} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			sink, c := r.SinkWith("captions", 50*ms), r.Connect(0, false)
			c.RoundTrip = rtt
			caption := media.Frame(media.AppendFrame(nil, 0, []byte("words")))
			for seq, pause := range []time.Duration{time.Second, 50 * ms, 1750 * ms} {
				sink.Deliver(&media.Group{Seq: media.Seq(seq), Born: time.Now(), Frames: []media.Frame{caption}, Size: len(caption)})
				hubtest.Sleep(pause)
			}
			c.Watch("captions", lite.Terms{Start: lite.At(0)})
			hubtest.Sleep(2 * time.Second)
			if got := c.Finished(0); len(got) != 3 {
				r.Errorf("with a round trip of %v it got %v", rtt, got)
			}
		})
	}
}
