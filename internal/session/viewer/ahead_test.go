package viewer_test

import (
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

// watchAhead adds a viewer like our libraries, whose line carries so many times the bitrate.
func (r *rig) watchAhead(line float64, terms lite.Terms) *client {
	c := r.connectAs(line, viewer.Config{Ahead: true})
	c.Subscribe(&stream{client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
	c.subscribe("video", terms)
	return c
}

// failOver plays a group whose source dies after so many frames. The standby takes over after delay.
func failOver(sink port.Sink, seq media.Seq, had int, delay time.Duration) {
	born := open(sink, seq, had).Born
	sleep(delay)
	sink.Cut()
	for range 3 {
		g := &media.Group{Seq: seq, Born: born, Source: "standby"}
		sink.Open(seq, born)
		for i := range frames {
			extend(sink, g, 1, time.Until(born.Add(time.Duration(i+1)*period/frames)))
		}
		sink.Deliver(g)
		seq, born = seq+1, born.Add(period)
	}
	sleep(period)
}

// lateness returns how long after its end each group from first on was finished.
func (c *client) lateness(first media.Seq) (late []time.Duration) {
	for _, g := range c.records(1) {
		if g.end == "fin" && g.seq >= first {
			if len(g.frames) != frames {
				c.rig.Errorf("group %d was finished with %d frames", g.seq, len(g.frames))
			}
			late = append(late, g.at-time.Duration(g.seq+1)*period)
		}
	}
	return late
}

func TestBytesGoAheadAndAnIdleRelayHoldsNoEnd(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c, stock := r.sink("video"), r.watchAhead(0, lite.Terms{}), r.connect(0, false)
		stock.subscribe("video", lite.Terms{})
		play(sink, 0, 0)
		g := open(sink, 1, 7)
		sleep(0)
		if got := c.records(1); len(got) != 2 || len(got[1].frames) != 6 || len(stock.records(1)) != 1 {
			r.Errorf("with 7 frames made, the library has %+v and the stock viewer %+v", got, stock.records(1))
		}
		extend(sink, g, 3, period/frames)
		sink.Deliver(g)
		sleep(0)
		c.expect("0:fin@2s 1:fin@4s")
		if n := c.notices(); n[len(n)-1].Kind != lite.NoticeGroup || n[len(n)-1].Period != period {
			r.Errorf("the last notice is %+v", n[len(n)-1])
		}
	})
}

func TestAThinGroupIsOneWriteAtItsEnd(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.watchAhead(0, lite.Terms{})
		small := media.Frame(media.AppendFrame(nil, 200, make([]byte, 500)))
		for seq := range media.Seq(4) {
			g := &media.Group{Seq: seq, Born: time.Now()}
			sink.Open(seq, g.Born)
			for range frames {
				sleep(period / frames)
				g.Frames, g.Size = append(g.Frames, small), g.Size+len(small)
				sink.Append(small)
			}
			if sleep(0); len(c.records(1)) != int(seq) {
				r.Errorf("group %d was opened before it was whole", seq)
			}
			sink.Deliver(g)
		}
		sleep(0)
		c.expect("0:fin@2s 1:fin@4s 2:fin@6s 3:fin@8s")
	})
}

// Wherever in a group the source dies, nobody freezes, and all play again within 3 s. Nobody skips,
// but for the last few in a full port's schedule when the group had ended before the fault.
func TestAFailoverCostsNobodyItsMargin(t *testing.T) {
	for _, c := range []struct {
		name    string
		viewers int
		line    float64
	}{{"a port that is 70% full", 70, 0}, {"a line of 1.3", 1, 1.3}, {"a line of 2", 1, 2}, {"a line of 10", 1, 10}} {
		for i := range 2 * (frames + 1) {
			had, noticing := i/2, []time.Duration{0, 250 * ms}[i%2] // a crash, and a stall
			inRig(t, viewer.Options{Egress: egressFor(100 * bitrate)}, func(r *rig) {
				r.uplink.rate = 101 * bitrate
				sink := r.sink("video")
				var viewers []*client
				for range c.viewers {
					viewers = append(viewers, r.watchAhead(c.line, lite.Terms{}))
				}
				play(sink, 0, 3)
				failOver(sink, 4, had, noticing)
				maySkip := c.viewers / 7
				for i, v := range viewers {
					late := v.lateness(2)
					if had == frames && c.viewers > 1 && len(late) >= 4 {
						// Group 4 ended with the fault, so the promise rests on group 5, and may cost group 4.
						if next := v.lateness(5); len(next) != 2 || next[0] > time.Second {
							r.Errorf("%s: viewer %d had the groups after the fault late by %v", c.name, i, next)
						}
						if len(late) == 4 && maySkip > 0 {
							maySkip--
							continue
						}
					}
					if len(late) != 5 {
						r.Errorf("%s, %d frames: viewer %d got only %v", c.name, had, i, late)
						return
					}
					resumed := period - time.Duration(had)*period/frames + late[2]
					if slices.Max(late)-slices.Min(late) > time.Second || resumed > 3*time.Second {
						r.Errorf("%s, %d frames: viewer %d resumed after %v, and its groups were late by %v", c.name, had, i, resumed, late)
					}
				}
			})
		}
	}
}

func TestAHeldEndIsAnnouncedAndTheNextGroupGoesMeanwhile(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.watchAhead(2, lite.Terms{})
		play(sink, 0, 2)
		open(sink, 3, 3)
		got, notices := c.records(1), c.notices()
		last := notices[len(notices)-1]
		if len(got) != 4 || got[2].end != "" || len(got[2].frames) != frames || len(got[3].frames) == 0 {
			r.Errorf("0.6 s into the hold the viewer has %+v", got)
		}
		if end := last.Now + last.Next; last.Kind != lite.NoticeOpen || last.Seq != 2 || last.Frames != frames || end < 7000*ms || end > 7100*ms {
			r.Errorf("the hold was announced as %+v", last)
		}
		c.Stop(lite.CodeDraining)
		sleep(time.Second)
		c.expect("0:fin@3s 1:fin@5s 2:draining@6.6s 3:draining@6.6s")
	})
}

func TestTheLastGroupIsNotLostInItsHold(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.watchAhead(2, lite.Terms{})
		play(sink, 0, 2)
		sink.Signal(port.Ended, "")
		sleep(period)
		if late := c.lateness(0); len(late) != 3 {
			r.Errorf("got %+v", c.records(1))
		}
	})
}

func TestAMoverIsSentTheOpenGroupAtOnce(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink := r.sink("video")
		play(sink, 0, 1)
		open(sink, 2, 4)
		c := r.watchAhead(0, lite.Terms{Start: lite.At(2)})
		if got := c.records(1); len(got) != 1 || len(got[0].frames) != 4 {
			r.Errorf("got %+v", got)
		}
	})
}

func TestASecondCopyThatCannotArriveLeavesASlowLineToTheNextGroup(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.watchAhead(1.3, lite.Terms{})
		play(sink, 0, 3)
		failOver(sink, 4, frames-1, 700*ms) // at 9.8 s
		got := slices.DeleteFunc(c.records(1), func(g record) bool { return g.end != "fin" || g.seq < 4 })
		if len(got) != 2 || got[0].seq != 5 || got[0].at > 12800*ms {
			r.Errorf("got %+v", got)
		}
	})
}

// The copy is whole at 10.43 s, and the line takes 1.54 s of the 1.57 s that are left.
func TestASecondCopyThatJustFitsASlowLineIsSent(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.watchAhead(1.3, lite.Terms{})
		play(sink, 0, 3)
		failOver(sink, 4, frames-1, 630*ms)
		if late := c.lateness(4); len(late) != 3 || late[0] > period {
			r.Errorf("the groups from the fault on were late by %v", late)
		}
	})
}

// The standby's copy of group 4 comes in a rush, while the end of group 3 is still held.
func TestASecondCopyDoesNotMakeAHeldEndStale(t *testing.T) {
	for had := 1; had <= 7; had++ {
		inRig(t, viewer.Options{}, func(r *rig) {
			sink, c := r.sink("video"), r.watchAhead(1.3, lite.Terms{})
			play(sink, 0, 3)
			born := open(sink, 4, had).Born
			sink.Cut()
			sink.Open(4, born)
			for range had {
				sink.Append(frame)
			}
			sleep(period)
			if late := c.lateness(2); len(late) != 2 || late[1] > late[0]+50*ms {
				r.Errorf("%d frames: groups 2 and 3 were late by %v", had, late)
			}
		})
	}
}

func TestQUICViewersWhoWaitForTheCoresHoldUpNoOthers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	inRig(t, viewer.Options{Egress: 1e12}, func(r *rig) {
		r.runnable.Store(100)
		sink := r.sink("video")
		var last *client
		for range 40 {
			last = r.connect(0, false)
			last.kind = transport.QUIC
			last.subscribe("video", lite.Terms{})
		}
		tls := r.connect(0, false)
		tls.subscribe("video", lite.Terms{})
		play(sink, 0, 1)
		sleep(time.Second)
		last.expect("0:fin@2.3s 1:fin@4.3s")
		if late := tls.lateness(0); len(late) != 2 || slices.Max(late) > 50*ms {
			r.Errorf("the viewer on TLS had its groups after %v", late)
		}
	})
}

// Every source dies 50 ms before the end of group 4. One channel's standby leads, by less than that or by more.
func TestWhereTheStandbyLeadsAGroupThatEndedAfterTheFaultComesWithinThreeSeconds(t *testing.T) {
	for lead := 10 * ms; lead <= 100*ms; lead += 10 * ms {
		failOverToALeadingStandby(t, lead)
	}
}

func failOverToALeadingStandby(t *testing.T, lead time.Duration) {
	inRig(t, viewer.Options{Egress: egressFor(100 * bitrate)}, func(r *rig) {
		const fault = 9950 * ms
		var leading []*client
		var played sync.WaitGroup
		for i, track := range []string{"video", "other"} {
			sink, early := r.sinkWith(track, period), time.Duration(1-i)*lead
			played.Go(func() {
				for seq := range media.Seq(7) {
					start := r.start.Add(time.Duration(seq) * period)
					g := &media.Group{Seq: seq, Born: start.Add(-early), Source: map[bool]string{true: "main", false: "standby"}[seq < 4]}
					if sink.Open(seq, g.Born); seq == 4 {
						time.Sleep(time.Until(r.start.Add(fault)))
						sink.Append(frame)
						sink.Cut()
						sink.Open(seq, g.Born)
					}
					for n := range frames {
						time.Sleep(time.Until(start.Add(time.Duration(n+1) * period / frames)))
						g.Frames, g.Size = append(g.Frames, frame), g.Size+len(frame)
						sink.Append(frame)
					}
					sink.Deliver(g)
				}
			})
		}
		for i := range 77 {
			c := r.connectAs(0, viewer.Config{Ahead: true})
			c.Subscribe(&stream{client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
			if c.subscribe([]string{"video", "other"}[i%2], lite.Terms{}); i%2 == 0 {
				leading = append(leading, c)
			}
		}
		played.Wait()
		sleep(period)
		for i, c := range leading {
			resumed := slices.ContainsFunc(c.records(1), func(g record) bool {
				return g.end == "fin" && time.Duration(g.seq+1)*period-lead > fault && g.at-fault <= 3*time.Second
			})
			if late := c.lateness(5); len(late) != 2 || !resumed {
				r.Errorf("with a lead of %v, viewer %d had groups 5 and 6 late by %v", lead, i, late)
			}
		}
	})
}

// The source dies 25 ms before the end of group 4, which its standby ends 100 ms later.
func TestNobodySkipsOnAFullPortWhereTheStandbyLags(t *testing.T) {
	inRig(t, viewer.Options{Egress: egressFor(100 * bitrate)}, func(r *rig) {
		const lag = 100 * ms
		sink := r.sink("video")
		var viewers []*client
		for range 78 {
			viewers = append(viewers, r.watchAhead(0, lite.Terms{}))
		}
		play(sink, 0, 3)
		born := open(sink, 4, frames-1).Born
		sleep(period/frames - 25*ms)
		sink.Append(frame)
		sink.Cut()
		for seq := media.Seq(4); seq < 7; seq, born = seq+1, born.Add(period) {
			g := &media.Group{Seq: seq, Born: born, Source: "standby", Lag: lag}
			sink.Open(seq, born)
			for i := range frames {
				extend(sink, g, 1, time.Until(born.Add(lag+time.Duration(i+1)*period/frames)))
			}
			sink.Deliver(g)
		}
		sleep(period)
		for i, v := range viewers {
			if late := v.lateness(4); len(late) != 3 {
				r.Errorf("viewer %d got only %v", i, late)
			}
		}
	})
}

// A relay that nobody was watching has to fetch a mover's group, so its first batches go ahead though it is overdue.
func TestAMoversOverdueGroupWaitsForNoRoundTrip(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sinkWith("video", period), r.connectAs(0, viewer.Config{Ahead: true})
		play(sink, 0, 0)
		g := &media.Group{Seq: 1, Born: time.Now(), Source: "main"}
		sleep(period + 500*ms)
		c.rtt = 200 * ms
		c.Subscribe(&stream{client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
		c.subscribe("video", lite.Terms{Start: lite.At(1)})
		sink.Open(1, g.Born)
		extend(sink, g, frames, 100*ms/frames)
		sink.Deliver(g)
		sleep(time.Second)
		c.expect("1:fin@4.6s")
	})
}

// The first bytes of a connection are slow. A line that was timed by them would have every end held for long.
func TestAMoversLineIsNotTimedByItsFirstBatch(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sinkWith("video", period), r.connectAs(0, viewer.Config{Ahead: true})
		r.connect(0, false).subscribe("video", lite.Terms{})
		play(sink, 0, 0)
		g := open(sink, 1, frames*3/4)
		c.sluggish = 400 * ms
		c.Subscribe(&stream{client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
		c.subscribe("video", lite.Terms{Start: lite.At(1)})
		extend(sink, g, frames-len(g.Frames), period/frames)
		sink.Deliver(g)
		sleep(period)
		if late := c.lateness(1); len(late) != 1 || late[0] > 500*ms {
			r.Errorf("its first group was late by %v", late)
		}
	})
}

// A batch that loses packets makes the line seem so slow that no other goes ahead, and so none times it again.
func TestOneSlowBatchDoesNotMakeALineSlowForGood(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.watchAhead(4, lite.Terms{})
		play(sink, 0, 0)
		g := open(sink, 1, 0)
		sleep(period / 4)
		c.setLine(0.15)
		extend(sink, g, 2, 0)
		sleep(period / 4)
		c.setLine(4)
		extend(sink, g, frames-2, period/2/(frames-2))
		sink.Deliver(g)
		play(sink, 2, 7)
		sleep(period)
		if late := c.lateness(6); len(late) != 2 || slices.Max(late) > 800*ms {
			r.Errorf("the last groups were late by %v", late)
		}
	})
}
