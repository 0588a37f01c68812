package send_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

const ms = time.Millisecond

// holding is a library that hands groups over at an age of its own.
var holding = viewer.Config{Ahead: true, Holds: true}

func TestBytesGoAheadAndTheEndComesAtOnce(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c, stock := r.Sink("video"), r.ConnectAs(0, holding), r.Connect(0, false)
		c.WatchWithNotices(lite.Terms{})
		stock.Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 0)
		g := hubtest.Open(sink, 1, 7)
		hubtest.Sleep(0)
		if got := c.Records(1); len(got) != 2 || len(got[1].Frames) != 6 || len(stock.Records(1)) != 1 {
			r.Errorf("with 7 frames made, the library has %+v and the stock viewer %+v", got, stock.Records(1))
		}
		hubtest.Extend(sink, g, 3, hubtest.Period/hubtest.Frames)
		sink.Deliver(g)
		hubtest.Sleep(0)
		c.Expect("0:fin@2s 1:fin@4s")
		if n := c.Notices(); n[len(n)-1].Kind != lite.NoticeGroup || n[len(n)-1].Period != hubtest.Period {
			r.Errorf("the last notice is %+v", n[len(n)-1])
		}
	})
}

func TestAThinGroupIsOneWriteAtItsEnd(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.WatchAhead(0, lite.Terms{})
		small := media.Frame(media.AppendFrame(nil, 200, make([]byte, 500)))
		for seq := range media.Seq(4) {
			g := &media.Group{Seq: seq, Born: time.Now()}
			sink.Open(seq, g.Born)
			for range hubtest.Frames {
				hubtest.Sleep(hubtest.Period / hubtest.Frames)
				g.Frames, g.Size = append(g.Frames, small), g.Size+len(small)
				sink.Append(small)
			}
			if hubtest.Sleep(0); len(c.Records(1)) != int(seq) {
				r.Errorf("group %d was opened before it was whole", seq)
			}
			sink.Deliver(g)
		}
		hubtest.Sleep(0)
		c.Expect("0:fin@2s 1:fin@4s 2:fin@6s 3:fin@8s")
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
		for i := range 2 * (hubtest.Frames + 1) {
			had, noticing := i/2, []time.Duration{0, 250 * ms}[i%2] // a crash, and a stall
			hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(100 * hubtest.Bitrate)}, func(r *hubtest.Rig) {
				r.Uplink.Rate, r.Movers = 101*hubtest.Bitrate, c.viewers > 1
				sink := r.Sink("video")
				var viewers []*hubtest.Client
				for range c.viewers {
					viewers = append(viewers, r.WatchAhead(c.line, lite.Terms{}))
				}
				hubtest.Play(sink, 0, 3)
				hubtest.FailOver(sink, 4, had, noticing)
				maySkip := c.viewers / 7
				for i, v := range viewers {
					late := v.Handed(2)
					if had == hubtest.Frames && c.viewers > 1 && len(late) >= 4 {
						// Group 4 ended with the fault, so the promise rests on group 5, and may cost group 4.
						if next := v.Lateness(5); len(next) != 2 || next[0] > time.Second {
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
					resumed := hubtest.Period - time.Duration(had)*hubtest.Period/hubtest.Frames + late[2]
					if slices.Max(late)-slices.Min(late) > time.Second || resumed > 3*time.Second {
						r.Errorf("%s, %d frames: viewer %d resumed after %v, and its groups were late by %v", c.name, had, i, resumed, late)
					}
				}
			})
		}
	}
}

// holdEnds adds a viewer whose line is so slow, and budget so long, that the relay holds its groups' ends.
func holdEnds(r *hubtest.Rig) *hubtest.Client {
	return r.WatchAhead(1.3, lite.Terms{MaxLatency: 6 * time.Second})
}

func TestAHeldEndIsAnnouncedAndTheNextGroupGoesMeanwhile(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), holdEnds(r)
		hubtest.Play(sink, 0, 2)
		hubtest.Open(sink, 3, 3)
		got, notices := c.Records(1), c.Notices()
		last := notices[len(notices)-1]
		if len(got) != 4 || got[2].End != "" || len(got[2].Frames) != hubtest.Frames || len(got[3].Frames) == 0 {
			r.Errorf("0.6 s into the hold the viewer has %+v", got)
		}
		if end := last.Now + last.Next; last.Kind != lite.NoticeOpen || last.Seq != 2 || last.Frames != hubtest.Frames || end < 7500*ms || end > 7600*ms {
			r.Errorf("the hold was announced as %+v", last)
		}
		c.Stop(lite.CodeDraining)
		hubtest.Sleep(time.Second)
		c.Expect("0:fin@3.5s 1:fin@5.5s 2:draining@6.6s 3:draining@6.6s")
	})
}

func TestTheLastGroupIsNotLostInItsHold(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), holdEnds(r)
		hubtest.Play(sink, 0, 2)
		sink.Signal(contract.Ended, "")
		hubtest.Sleep(hubtest.Period)
		if late := c.Lateness(0); len(late) != 3 {
			r.Errorf("got %+v", c.Records(1))
		}
	})
}

func TestAMoverIsSentTheOpenGroupAtOnce(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		hubtest.Play(sink, 0, 1)
		hubtest.Open(sink, 2, 4)
		c := r.WatchAhead(0, lite.Terms{Start: lite.At(2)})
		if got := c.Records(1); len(got) != 1 || len(got[0].Frames) != 4 {
			r.Errorf("got %+v", got)
		}
	})
}

func TestASecondCopyThatCannotArriveLeavesASlowLineToTheNextGroup(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.WatchAhead(1.3, lite.Terms{})
		hubtest.Play(sink, 0, 3)
		hubtest.FailOver(sink, 4, hubtest.Frames-1, 700*ms) // at 9.8 s
		got := slices.DeleteFunc(c.Records(1), func(g hubtest.Record) bool { return g.End != "fin" || g.Seq < 4 })
		if len(got) != 2 || got[0].Seq != 5 || got[0].At > 12800*ms {
			r.Errorf("got %+v", got)
		}
	})
}

// The copy is whole at 10.43 s, and the line takes 1.54 s of the 1.57 s that are left.
func TestASecondCopyThatJustFitsASlowLineIsSent(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.WatchAhead(1.3, lite.Terms{})
		hubtest.Play(sink, 0, 3)
		hubtest.FailOver(sink, 4, hubtest.Frames-1, 630*ms)
		if late := c.Lateness(4); len(late) != 3 || late[0] > hubtest.Period {
			r.Errorf("the groups from the fault on were late by %v", late)
		}
	})
}

// The standby's copy of group 4 comes in a rush, while the end of group 3 is still held.
func TestASecondCopyDoesNotMakeAHeldEndStale(t *testing.T) {
	for had := 1; had <= 7; had++ {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			sink, c := r.Sink("video"), r.WatchAhead(1.3, lite.Terms{})
			hubtest.Play(sink, 0, 3)
			born := hubtest.Open(sink, 4, had).Born
			sink.Cut()
			sink.Open(4, born)
			for range had {
				sink.Append(hubtest.Frame)
			}
			hubtest.Sleep(hubtest.Period)
			if late := c.Lateness(2); len(late) != 2 || late[1] > late[0]+50*ms {
				r.Errorf("%d frames: groups 2 and 3 were late by %v", had, late)
			}
		})
	}
}

func TestQUICViewersWhoWaitForTheCoresHoldUpNoOthers(t *testing.T) {
	hubtest.Run(t, viewer.Options{Egress: 1e12}, func(r *hubtest.Rig) {
		r.Runnable.Store(100)
		r.TurnTime.Store(int64(300 * time.Microsecond))
		sink := r.Sink("video")
		var all []*hubtest.Client
		for range 40 {
			c := r.Connect(0, false)
			c.Over = transport.QUIC
			c.Watch("video", lite.Terms{})
			all = append(all, c)
		}
		tls := r.Connect(0, false)
		tls.Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 1)
		hubtest.Sleep(time.Second)
		for i, c := range append(all, tls) {
			if late := c.Lateness(0); len(late) != 2 || slices.Max(late) > 50*ms {
				r.Errorf("viewer %d, of whom the last is on TLS, had its groups after %v", i, late)
			}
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
	hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(100 * hubtest.Bitrate)}, func(r *hubtest.Rig) {
		const fault = 9950 * ms
		r.Movers = true
		var leading []*hubtest.Client
		var played sync.WaitGroup
		for i, track := range []string{"video", "other"} {
			sink, early := r.SinkWith(track, hubtest.Period), time.Duration(1-i)*lead
			played.Go(func() {
				for seq := range media.Seq(7) {
					start := r.Start.Add(time.Duration(seq) * hubtest.Period)
					g := &media.Group{Seq: seq, Born: start.Add(-early), Source: map[bool]string{true: "main", false: "standby"}[seq < 4]}
					if sink.Open(seq, g.Born); seq == 4 {
						time.Sleep(time.Until(r.Start.Add(fault)))
						sink.Append(hubtest.Frame)
						sink.Cut()
						sink.Open(seq, g.Born)
					}
					for n := range hubtest.Frames {
						time.Sleep(time.Until(start.Add(time.Duration(n+1) * hubtest.Period / hubtest.Frames)))
						g.Frames, g.Size = append(g.Frames, hubtest.Frame), g.Size+len(hubtest.Frame)
						sink.Append(hubtest.Frame)
					}
					sink.Deliver(g)
				}
			})
		}
		for i := range 77 {
			c := r.ConnectAs(0, viewer.Config{Ahead: true})
			c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
			if c.Watch([]string{"video", "other"}[i%2], lite.Terms{}); i%2 == 0 {
				leading = append(leading, c)
			}
		}
		played.Wait()
		hubtest.Sleep(hubtest.Period)
		for i, c := range leading {
			resumed := slices.ContainsFunc(c.Records(1), func(g hubtest.Record) bool {
				return g.End == "fin" && time.Duration(g.Seq+1)*hubtest.Period-lead > fault && g.At-fault <= 3*time.Second
			})
			if late := c.Lateness(5); len(late) != 2 || !resumed {
				r.Errorf("with a lead of %v, viewer %d had groups 5 and 6 late by %v", lead, i, late)
			}
		}
	})
}

// The source dies 25 ms before the end of group 4, which its standby ends 100 ms later.
func TestNobodySkipsOnAFullPortWhereTheStandbyLags(t *testing.T) {
	hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(100 * hubtest.Bitrate)}, func(r *hubtest.Rig) {
		const lag = 100 * ms
		r.Movers = true
		sink := r.Sink("video")
		var viewers []*hubtest.Client
		for range 78 {
			viewers = append(viewers, r.WatchAhead(0, lite.Terms{}))
		}
		hubtest.Play(sink, 0, 3)
		born := hubtest.Open(sink, 4, hubtest.Frames-1).Born
		hubtest.Sleep(hubtest.Period/hubtest.Frames - 25*ms)
		sink.Append(hubtest.Frame)
		sink.Cut()
		for seq := media.Seq(4); seq < 7; seq, born = seq+1, born.Add(hubtest.Period) {
			g := &media.Group{Seq: seq, Born: born, Source: "standby", Lag: lag}
			sink.Open(seq, born)
			for i := range hubtest.Frames {
				hubtest.Extend(sink, g, 1, time.Until(born.Add(lag+time.Duration(i+1)*hubtest.Period/hubtest.Frames)))
			}
			sink.Deliver(g)
		}
		hubtest.Sleep(hubtest.Period)
		for i, v := range viewers {
			if late := v.Lateness(4); len(late) != 3 {
				r.Errorf("viewer %d got only %v", i, late)
			}
		}
	})
}

// A relay that nobody was watching has to fetch a mover's group, so its first batches go ahead though it is overdue.
func TestAMoversOverdueGroupWaitsForNoRoundTrip(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.SinkWith("video", hubtest.Period), r.ConnectAs(0, holding)
		hubtest.Play(sink, 0, 0)
		g := &media.Group{Seq: 1, Born: time.Now(), Source: "main"}
		hubtest.Sleep(hubtest.Period + 500*ms)
		c.RoundTrip = 200 * ms
		c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
		c.Watch("video", lite.Terms{Start: lite.At(1)})
		sink.Open(1, g.Born)
		hubtest.Extend(sink, g, hubtest.Frames, 100*ms/hubtest.Frames)
		sink.Deliver(g)
		hubtest.Sleep(time.Second)
		c.Expect("1:fin@4.6s")
	})
}

// The first bytes of a connection are slow. A line that was timed by them would have every end held for long.
func TestAMoversLineIsNotTimedByItsFirstBatch(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.SinkWith("video", hubtest.Period), r.ConnectAs(0, holding)
		r.Connect(0, false).Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 0)
		g := hubtest.Open(sink, 1, hubtest.Frames*3/4)
		c.Sluggish = 400 * ms
		c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
		c.Watch("video", lite.Terms{Start: lite.At(1)})
		hubtest.Extend(sink, g, hubtest.Frames-len(g.Frames), hubtest.Period/hubtest.Frames)
		sink.Deliver(g)
		hubtest.Sleep(hubtest.Period)
		if late := c.Lateness(1); len(late) != 1 || late[0] > 500*ms {
			r.Errorf("its first group was late by %v", late)
		}
	})
}

// A batch that loses packets makes the line seem so slow that no other goes ahead, and so none times it again.
func TestOneSlowBatchDoesNotMakeALineSlowForGood(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.WatchAhead(4, lite.Terms{})
		hubtest.Play(sink, 0, 0)
		g := hubtest.Open(sink, 1, 0)
		hubtest.Sleep(hubtest.Period / 4)
		c.SetLine(0.15)
		hubtest.Extend(sink, g, 2, 0)
		hubtest.Sleep(hubtest.Period / 4)
		c.SetLine(4)
		hubtest.Extend(sink, g, hubtest.Frames-2, hubtest.Period/2/(hubtest.Frames-2))
		sink.Deliver(g)
		hubtest.Play(sink, 2, 7)
		hubtest.Sleep(hubtest.Period)
		if late := c.Lateness(6); len(late) != 2 || slices.Max(late) > 800*ms {
			r.Errorf("the last groups were late by %v", late)
		}
	})
}

// The copy comes all at once, at 10.42 s, so none of it has gone ahead. The line has time for it, but not for an answer too.
func TestASecondCopyThatJustFitsIsNotLostToTimingTheLine(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.WatchAhead(1.3, lite.Terms{})
		hubtest.Play(sink, 0, 3)
		g := hubtest.Open(sink, 4, hubtest.Frames)
		hubtest.Sleep(420 * ms)
		sink.Cut()
		sink.Deliver(g)
		hubtest.Sleep(hubtest.Period)
		if late := c.Lateness(4); len(late) != 1 || late[0] > hubtest.Period {
			r.Errorf("the copy was late by %v", late)
		}
	})
}

// The standby takes over as group 4 begins, and has most of it at once.
func TestAHeadStartDoesNotMakeAHeldEndStale(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.WatchAhead(1.3, lite.Terms{})
		hubtest.Play(sink, 0, 3)
		born := time.Now()
		hubtest.Sleep(1400 * ms)
		sink.Failover()
		takeOver(sink, 4, born, 0, 7)
		hubtest.Sleep(hubtest.Period)
		if late := c.Lateness(2); len(late) != 2 || late[1] > late[0]+50*ms {
			r.Errorf("groups 2 and 3 were late by %v", late)
		}
	})
}

// As in TestASecondCopyThatJustFitsASlowLineIsSent, but the line takes 3% longer than its best.
func TestASecondCopyThatJustMissesDoesNotBreakThePromiseToResume(t *testing.T) {
	knownbug.Always(t, `the groups from the fault on were late by`)
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.WatchAhead(1.3, lite.Terms{})
		hubtest.Play(sink, 0, 3)
		time.AfterFunc(hubtest.Period+100*ms, func() { c.SetLine(1.26) })
		hubtest.FailOver(sink, 4, hubtest.Frames-1, 630*ms)
		if late := c.Lateness(4); len(late) == 3 && late[0] > hubtest.Period && late[1] > 800*ms {
			r.Errorf("the groups from the fault on were late by %v", late)
		}
	})
}
