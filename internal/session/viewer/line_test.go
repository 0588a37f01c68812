package viewer_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

const ms = time.Millisecond

func TestStockViewerHasItsSignalInTimeOnAnySlowLine(t *testing.T) {
	for _, line := range []float64{0.06, 0.1, 0.2, 0.3, 0.4, 0.5, 0.7, 0.9} {
		for asked := time.Duration(0); asked < 4*time.Second; asked += 300 * ms {
			inRig(t, viewer.Options{}, func(r *rig) {
				sink, c := r.sink("video"), r.connect(line, false)
				played := make(chan struct{})
				go func() {
					defer close(played)
					for seq := range media.Seq(8) {
						g := &media.Group{Seq: seq, Born: time.Now(), Frames: slices.Repeat([]media.Frame{frame}, frames), Size: frames * len(frame)}
						time.Sleep(period)
						sink.Deliver(g)
					}
				}()
				sleep(asked)
				control := c.subscribe("video", lite.Terms{})
				<-played
				sleep(0)
				// The signal is behind everything that was written.
				if seen := max(control.endedAt, c.drained.Sub(r.start)) - asked; control.end != "unavailable" || seen > 10*time.Second {
					r.Errorf("line %v, asked at %v: %q after %v", line, asked, control.end, seen)
				}
			})
		}
	}
}

// The source dies within group 1. The standby, which lags by skew, takes over after a delay.
func TestStreamOnATightLineResumesWithinThreeSeconds(t *testing.T) {
	const step = period / frames
	for _, skew := range []time.Duration{0, 200 * ms, 400 * ms} {
		for _, delay := range []time.Duration{100 * ms, 300 * ms, 600 * ms} {
			for had := range frames {
				inRig(t, viewer.Options{}, func(r *rig) {
					sink, c := r.sink("video"), r.connect(1.3, true)
					c.watchWithNotices(lite.Terms{})
					play(sink, 0, 0)
					born := open(sink, 1, had).Born
					fault := time.Since(r.start)
					sleep(delay)
					sink.Cut()
					for seq := media.Seq(1); seq < 4; seq, born = seq+1, born.Add(period) {
						g := &media.Group{Seq: seq, Born: born}
						sink.Open(seq, born)
						for i := range frames {
							extend(sink, g, 1, time.Until(born.Add(skew+time.Duration(i+1)*step)))
						}
						sink.Deliver(g)
					}
					all := c.records(1)[1:]
					if i := slices.IndexFunc(all, func(g record) bool { return g.end == "fin" }); i < 0 {
						r.Errorf("skew %v, delay %v, %d frames: nothing came", skew, delay, had)
					} else if g := all[i]; g.at-fault > 3*time.Second || g.seq > 2 {
						r.Errorf("skew %v, delay %v, %d frames: group %d came after %v", skew, delay, had, g.seq, g.at-fault)
					}
				})
			}
		}
	}
}

// A mover is sent a backlog, and a third of the groups lose a packet.
func TestQUICGroupsFinishInOrderUnderLoss(t *testing.T) {
	const rtt, count = 40 * ms, 24
	for _, length := range []time.Duration{100 * ms, 250 * ms, 500 * ms, time.Second, period} {
		inRig(t, viewer.Options{}, func(r *rig) {
			random := rand.New(rand.NewPCG(uint64(length), 0))
			sink, c := r.sinkWith("video", length), r.connect(0, false)
			c.kind, c.rtt = transport.QUIC, rtt
			c.repair = func() time.Duration { return []time.Duration{rtt * 3 / 2, 0, 0}[random.IntN(3)] }
			terms := lite.Terms{MaxLatency: 10 * time.Second, Start: lite.At(0)}
			r.connect(0, false).subscribe("video", terms)
			for seq := range media.Seq(count) {
				if seq == 4 {
					c.watchWithNotices(terms)
				}
				born := time.Now()
				sleep(length)
				sink.Deliver(&media.Group{Seq: seq, Born: born, Frames: []media.Frame{frame}, Size: len(frame)})
			}
			sleep(time.Second)
			got := c.records(1)
			for i, g := range got {
				if g.seq != media.Seq(i) || g.end != "fin" || i > 0 && g.at <= got[i-1].at {
					r.Errorf("groups of %v: %d:%s@%v is out of order", length, g.seq, g.end, g.at)
				}
			}
			if len(got) != count || got[count-1].at > count*length+2*rtt {
				r.Errorf("groups of %v: %d came, the last at %v", length, len(got), got[len(got)-1].at)
			}
		})
	}
}

// An overloaded network can stretch a round trip to the length of an ordinary group.
func TestQUICGroupsFinishInOrderWhenTheRoundTripSwells(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sinkWith("video", period), r.connect(0, false)
		c.kind, c.rtt = transport.QUIC, period*3/5
		repairs := []time.Duration{0, 0, 2 * c.rtt}
		c.repair = func() (took time.Duration) {
			took, repairs = repairs[0], append(repairs[1:], 0)
			return took
		}
		c.watchWithNotices(lite.Terms{MaxLatency: 30 * time.Second})
		for seq := range media.Seq(6) {
			born := time.Now()
			sleep(period)
			sink.Deliver(&media.Group{Seq: seq, Born: born, Frames: []media.Frame{frame}, Size: len(frame)})
		}
		sleep(2 * period)
		if got := c.records(1); len(got) != 6 || !slices.IsSortedFunc(got, func(a, b record) int { return int(a.at - b.at) }) {
			r.Errorf("the groups ended as %v", got)
		}
	})
}

func TestStockViewerKeepsUpWithGroupsShorterThanItsRoundTrip(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		const length, count = 20 * ms, 500
		sink, c := r.sinkWith("audio", length), r.connect(0, false)
		c.rtt = 80 * ms
		c.subscribe("audio", lite.Terms{})
		for seq := range media.Seq(count) {
			born := time.Now()
			sleep(length)
			sink.Deliver(&media.Group{Seq: seq, Born: born, Frames: []media.Frame{frame}, Size: len(frame)})
		}
		sleep(5 * time.Second)
		got := slices.DeleteFunc(c.records(1), func(g record) bool { return g.end != "fin" || g.at > time.Duration(g.seq+1)*length+3*c.rtt })
		if len(got) != count {
			r.Errorf("%d groups of %d came in good time", len(got), count)
		}
	})
}

func TestJoinerOnATightLineLosesNoGroupThatItCouldHaveHad(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.connect(1.2, false)
		play(sink, 0, 0)
		time.AfterFunc(1500*ms, func() {
			c.Subscribe(&stream{client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
			c.Subscribe(&stream{client: c}, lite.Subscribe{ID: 1, Path: "news", Track: "video"})
		})
		play(sink, 1, 3)
		sleep(period)
		c.expect("0:stale@3.8s 1:fin@5.7s 2:fin@7.7s 3:fin@9.7s")
	})
}

// finished returns the numbers of the groups from first on that the client has whole.
func (c *client) finished(first media.Seq) (got []media.Seq) {
	for _, g := range c.records(1) {
		if g.end == "fin" && g.seq >= first {
			got = append(got, g.seq)
		}
	}
	return got
}

// The bytes of a group that was too late make the next one start late too.
func TestOneLateGroupDoesNotCostAStreamThoseAfterIt(t *testing.T) {
	for _, line := range []float64{1.02, 1.1, 1.2, 1.3} {
		for asked := 50 * ms; asked < period; asked += 100 * ms {
			inRig(t, viewer.Options{}, func(r *rig) {
				sink, c := r.sink("video"), r.connect(line, true)
				play(sink, 0, 0)
				time.AfterFunc(asked, func() {
					c.Subscribe(&stream{client: c}, lite.Subscribe{ID: 1, Path: "news", Track: "video"})
					c.Subscribe(&stream{client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
				})
				play(sink, 1, 4)
				sleep(period)
				if got := c.finished(2); len(got) != 3 {
					r.Errorf("line %v, asked after %v: of groups 2 to 4 came %v", line, asked, got)
				}
			})
		}
	}
}

// The first group comes 5 s after the request, and slow start and a timeout hold up its first part.
func TestOneSlowTrialDoesNotCostAStockViewerItsSubscription(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.connect(4, false)
		c.rtt = 80 * ms
		control := c.subscribe("video", lite.Terms{})
		sleep(5 * time.Second)
		c.drained = time.Now().Add(750 * ms)
		sink.Deliver(&media.Group{Born: time.Now().Add(-period), Frames: slices.Repeat([]media.Frame{frame}, frames), Size: frames * len(frame)})
		play(sink, 1, 1)
		sleep(time.Second)
		if got := c.finished(0); len(got) != 2 || control.end != "" {
			r.Errorf("groups %v came, and the subscription ended as %q", got, control.end)
		}
	})
}

// The source dies as group 2 begins, and the line takes 0.95 s for a group.
func TestAStockViewerSavesARoundTripWhenThePromiseToResumeIsAtRisk(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.connect(2.1, false)
		c.rtt = 80 * ms
		c.subscribe("video", lite.Terms{})
		play(sink, 0, 1)
		failOver(sink, 2, 0, 0)
		if late := c.lateness(2); len(late) != 3 || late[0] > time.Second || late[1] < late[0]+c.rtt {
			r.Errorf("the groups were late by %v; want only the first to go unconfirmed", late)
		}
	})
}

func TestTCPIsRestartedOnceWhenItPacesFarBelowWhatTheLineHasCarried(t *testing.T) {
	for pacing, want := range map[float64]int{0.75: 0, 0.4: 1} {
		inRig(t, viewer.Options{}, func(r *rig) {
			sink, c := r.sink("video"), r.connect(3, false)
			c.subscribe("video", lite.Terms{})
			play(sink, 0, 1)
			sleep(time.Second)
			c.pacing = pacing * 3 * bitrate / 8
			c.setLine(pacing * 3) // and the line really is that slow
			play(sink, 2, 5)
			if c.restarts != want {
				r.Errorf("at %v of the rate there were %d restarts", pacing, c.restarts)
			}
		})
	}
}

func TestMoverWithNoticesHasItsBacklogWithoutARoundTrip(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.connect(0, false)
		terms := lite.Terms{MaxLatency: 10 * time.Second, Start: lite.At(0)}
		r.connect(0, false).subscribe("video", terms)
		play(sink, 0, 1)
		c.rtt = 200 * ms
		c.Subscribe(&stream{client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
		c.subscribe("video", terms)
		sleep(time.Second)
		c.expect("0:fin@4s 1:fin@4s")
	})
}

// A busy machine answers late, and a viewer far into the burst has half of its budget
// left. A hiccup costs it two groups.
func TestSlowAnswersAfterALostGroupAreNoSlowLine(t *testing.T) {
	for _, stock := range []bool{true, false} {
		inRig(t, viewer.Options{}, func(r *rig) {
			sink, c := r.sink("video"), r.connect(0, false)
			c.sluggish = 250 * ms
			if stock {
				c.subscribe("video", lite.Terms{})
			} else {
				c.watchWithNotices(lite.Terms{})
			}
			second := map[bool]float64{true: 0.3, false: 1.8}[stock] // a stock viewer is first sent an eighth
			for seq, line := range []float64{0, 1.8, second, 0, 0, 0} {
				sleep(period)
				c.setLine(line)
				sink.Deliver(&media.Group{
					Seq: media.Seq(seq), Born: time.Now().Add(-3 * time.Second),
					Frames: slices.Repeat([]media.Frame{frame}, frames), Size: frames * len(frame),
				})
				synctest.Wait()
			}
			sleep(time.Second)
			var got []media.Seq
			for _, g := range c.records(1) {
				if g.end == "fin" {
					got = append(got, g.seq)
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
	for _, count := range []int{1, frames} {
		for _, library := range []bool{false, true} {
			for stall := 2200 * ms; stall <= 3500*ms; stall += 100 * ms {
				inRig(t, viewer.Options{}, func(r *rig) {
					sink, c := r.sink("video"), r.connect(10, false)
					if library {
						c.watchWithNotices(lite.Terms{})
					} else {
						c.subscribe("video", lite.Terms{})
					}
					for seq := range media.Seq(5) {
						g := &media.Group{Seq: seq, Born: time.Now(), Frames: slices.Repeat([]media.Frame{frame}, count), Size: count * len(frame)}
						sleep(period)
						if seq == 1 {
							c.drained = time.Now().Add(stall)
						}
						sink.Deliver(g)
					}
					sleep(time.Second)
					got := slices.DeleteFunc(c.records(1), func(g record) bool { return g.end != "fin" || g.seq < 2 })
					if len(got) != 3 {
						r.Errorf("%d frames, library %v, a stall of %v: %d of the last three groups came", count, library, stall, len(got))
					}
				})
			}
		}
	}
}

func TestShortGroupsCatchUpFromABacklogThatIsNearlyStale(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		const length, backlog, count = 40 * ms, 150, 200
		sink, c := r.sinkWith("video", length), r.connect(0, false)
		c.sluggish = 80 * ms // behind a proxy, which hides the round trip from TCP
		c.watchWithNotices(lite.Terms{Start: lite.At(0)})
		small := media.Frame(media.AppendFrame(nil, 0, make([]byte, 300)))
		for seq := range media.Seq(count) {
			born := r.start.Add(time.Duration(seq) * length)
			if seq >= backlog { // the relay is paused until then
				sleep(time.Until(born.Add(length)))
				sink.Deliver(&media.Group{Seq: seq, Born: born, Frames: []media.Frame{small}, Size: len(small)})
			}
			for old := media.Seq(0); seq == backlog-1 && old <= seq; old++ {
				time.Sleep(time.Until(born.Add(length)))
				sink.Deliver(&media.Group{Seq: old, Born: r.start.Add(time.Duration(old) * length), Frames: []media.Frame{small}, Size: len(small)})
			}
		}
		sleep(3 * c.sluggish)
		if got := c.records(1); got[len(got)-1].seq != count-1 {
			r.Errorf("the viewer is at group %d of %d", got[len(got)-1].seq, count)
		}
	})
}

// Two quick captions make a track's period seem short, though few groups are waiting.
func TestAMoverGetsEveryCaptionThatCanArriveInTime(t *testing.T) {
	for _, rtt := range []time.Duration{40 * ms, 120 * ms, 200 * ms} {
		inRig(t, viewer.Options{}, func(r *rig) {
			sink, c := r.sinkWith("captions", 50*ms), r.connect(0, false)
			c.rtt = rtt
			caption := media.Frame(media.AppendFrame(nil, 0, []byte("words")))
			for seq, pause := range []time.Duration{time.Second, 50 * ms, 1750 * ms} {
				sink.Deliver(&media.Group{Seq: media.Seq(seq), Born: time.Now(), Frames: []media.Frame{caption}, Size: len(caption)})
				sleep(pause)
			}
			c.subscribe("captions", lite.Terms{Start: lite.At(0)})
			sleep(2 * time.Second)
			if got := c.finished(0); len(got) != 3 {
				r.Errorf("with a round trip of %v it got %v", rtt, got)
			}
		})
	}
}
