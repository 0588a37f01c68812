package send_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

func TestConditionsEndSubscriptions(t *testing.T) {
	for condition, want := range map[contract.Condition]lite.Code{
		contract.Unavailable: lite.CodeUnavailable, contract.Renumbered: lite.CodeRenumbered, contract.TooLong: lite.CodeTooLong,
	} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			sink, c := r.Sink("video"), r.Connect(0, false)
			control := c.WatchWithNotices(lite.Terms{})
			hubtest.Play(sink, 0, 0)
			sink.Signal(condition, "why")
			if condition == contract.Renumbered {
				sink.Signal(contract.Flowing, "why")
			}
			hubtest.Sleep(0)
			control.ExpectEnd(want.String(), hubtest.Period)
			c.ExpectSignal(want, "why")
		})
	}
}

func TestEndedComesAfterTheLastGroupAndAPause(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(2, false)
		control, stock := c.WatchWithNotices(lite.Terms{}), r.Connect(0, false).Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 0)
		sink.Signal(contract.Ended, "")
		hubtest.Sleep(5 * time.Second)
		c.Expect("0:fin@3s")
		control.ExpectEnd("fin", 4*time.Second)
		c.ExpectSignal(lite.CodeEnded, "")
		stock.ExpectEnd("fin", 2300*time.Millisecond)
	})
}

// A browser drops the groups that it has yet to read when the FIN comes, and its page may be busy.
func TestALibraryIsToldOfTheEndAndGetsNoFINWhileItsLastGroupIsFresh(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c, patient := r.Sink("video"), r.Connect(0, false), r.Connect(0, false)
		control, late := c.WatchWithNotices(lite.Terms{}), patient.WatchWithNotices(lite.Terms{MaxLatency: 30 * time.Second})
		hubtest.Play(sink, 0, 0)
		sink.Signal(contract.Ended, "")
		hubtest.Sleep(400 * time.Millisecond)
		c.ExpectSignal(lite.CodeEnded, "")
		sink.Signal(contract.Flowing, "")
		hubtest.Play(sink, 1, 3)
		c.Expect("0:fin@2s")
		control.ExpectEnd("fin", 4*time.Second)
		hubtest.Sleep(30 * time.Second)
		late.ExpectEnd("fin", 30*time.Second)
	})
}

func TestGroupsThatFitTheBudgetButComeLateAreNotTooLong(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(0, false)
		c.WatchWithNotices(lite.Terms{MaxLatency: 2400 * time.Millisecond})
		hubtest.Play(sink, 0, 1)
		for seq := range media.Seq(4) {
			g := hubtest.Open(sink, 2+seq, hubtest.Frames)
			g.Born = g.Born.Add(-500 * time.Millisecond)
			sink.Deliver(g)
		}
		hubtest.Sleep(0)
		c.ExpectSignal(lite.CodeUnavailable, "2.4s")
	})
}

func TestRequestOnAnUnavailableTrackIsHeldForAWhile(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		sink.Signal(contract.Unavailable, "")
		early := r.Connect(0, false).Watch("video", lite.Terms{})
		hubtest.Sleep(4 * time.Second)
		early.ExpectEnd("unavailable", 3*time.Second)

		c := r.Connect(0, false)
		c.Watch("video", lite.Terms{})
		hubtest.Sleep(time.Second)
		sink.Signal(contract.Flowing, "")
		hubtest.Play(sink, 7, 8)
		c.Expect("7:fin@7s 8:fin@9s")
	})
}

func TestTrackInfoOfAnUnknownChannelIsAnsweredInTime(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		c := r.Connect(0, false)
		s := &hubtest.Stream{Client: c}
		c.TrackInfo(s, lite.TrackRequest{Path: "nowhere", Track: "video"})
		s.ExpectEnd("unavailable", 7*time.Second)
	})
}

func TestShortBudgetGetsAnErrorWithBothFigures(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, short, tight := r.Sink("video"), r.Connect(0, false), r.Connect(0, false)
		short.WatchWithNotices(lite.Terms{MaxLatency: time.Second})
		tight.WatchWithNotices(lite.Terms{MaxLatency: 2010 * time.Millisecond})
		hubtest.Play(sink, 0, 0)
		short.ExpectSignal(lite.CodeTooLong, "2s, and the latency budget is 1s")
		hubtest.Play(sink, 1, 3)
		tight.ExpectSignal(lite.CodeTooLong, "2.01s")
	})
}

func TestGroupsThatAreLongByArrivalTimesAreOnlyUnavailable(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, short := r.Sink("video"), r.Connect(0, false)
		sink.Info(media.Info{Timescale: 1000, Unstamped: true})
		short.WatchWithNotices(lite.Terms{MaxLatency: time.Second})
		hubtest.Play(sink, 0, 3)
		short.ExpectSignal(lite.CodeUnavailable, "2s, and the latency budget is 1s")
	})
}

func TestStartBeyondTheLiveEdgeIsNotLeftWaiting(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		near := r.Connect(0, false).Watch("video", lite.Terms{Start: lite.At(9)})
		far := r.Connect(0, false).Watch("video", lite.Terms{Start: lite.At(5000)})
		hubtest.Play(sink, 0, 4)
		near.ExpectEnd("unavailable", 8*time.Second)
		far.ExpectEnd("renumbered", 8*time.Second)
	})
}

func TestRelayKeepsItsPromisesToSpeakAndIsQuietInHealth(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(0, false)
		c.WatchWithNotices(lite.Terms{})
		hubtest.Play(sink, 0, 4)
		sink.Signal(contract.CutOff, "")
		hubtest.Sleep(5 * time.Second)

		var promised time.Duration
		var healthy, moves int
		for _, n := range c.Notices()[1:] {
			if promised != 0 && n.Now > promised {
				r.Errorf("%+v came after %v", n, promised)
			}
			promised = n.Now + n.Next
			switch {
			case n.Kind == lite.NoticeMove:
				moves++
			case n.Now > hubtest.Period && n.Now <= 5*hubtest.Period:
				healthy++
				if n.Kind != lite.NoticeGroup || n.Age != hubtest.Period || n.Frames != hubtest.Frames || n.Text != "main" || n.Next > hubtest.Period+50*time.Millisecond {
					r.Errorf("in health: %+v", n)
				}
			}
		}
		if healthy != 4 || moves != 1 || promised < 15*time.Second {
			r.Errorf("%d notices for 4 groups, %d moves, last promise %v", healthy, moves, promised)
		}
	})
}

func TestGroupSentBeforeNoticesWereAskedForIsVouchedFor(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		hubtest.Play(r.Sink("video"), 0, 0)
		c := r.Connect(0, false)
		c.WatchWithNotices(lite.Terms{})
		if !slices.ContainsFunc(c.Notices(), func(n lite.Notice) bool { return n.Kind == lite.NoticeGroup && n.Seq == 0 }) {
			r.Errorf("got %+v", c.Notices())
		}
	})
}

func TestAnnouncementsFollowTheDirectory(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		r.Directory.Announce("news/one", true)
		r.Directory.Announce("newsroom", true)
		hubtest.Sleep(0)
		c := r.Connect(0, false)
		s := &hubtest.Stream{Client: c}
		c.Announcements(s, lite.AnnounceRequest{Prefix: "news"})
		for _, active := range []bool{true, false, true} {
			r.Directory.Announce("news/one", active)
			r.Directory.Announce("sport", active)
		}
		hubtest.Sleep(0)

		replies := lite.NewReader(bytes.NewReader(s.Data), lite.V05)
		ok, _ := replies.AnnounceOK()
		got := fmt.Sprint(ok.Active)
		for m, err := replies.Announce(); err == nil; m, err = replies.Announce() {
			got += fmt.Sprintf(" %s:%v", m.Suffix, m.Active)
		}
		if want := "1 one:true one:false one:true"; got != want {
			r.Errorf("got %s, want %s", got, want)
		}
	})
}

func TestSessionPastItsLimitIsRefused(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		c := r.Connect(0, false)
		for range viewer.MaxSubscriptions {
			c.Watch("video", lite.Terms{}).ExpectEnd("", 0)
		}
		c.Watch("video", lite.Terms{}).ExpectEnd("limit", 0)
	})
}

// A viewer with a larger budget can make the core deliver groups that are too old for this one.
func TestOldGroupsAreABacklogOnceAndUnavailableIfTheyLast(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(0, false)
		control := c.Watch("video", lite.Terms{})
		deliver := func(seq media.Seq) {
			sink.Deliver(&media.Group{Seq: seq, Born: r.Start.Add(time.Duration(seq) * hubtest.Period), Frames: []media.Frame{hubtest.Frame}})
			hubtest.Sleep(time.Millisecond)
		}
		hubtest.Play(sink, 0, 0)
		hubtest.Sleep(8 * time.Second)
		for seq := range media.Seq(4) {
			deliver(seq + 1)
		}
		hubtest.Sleep(3 * time.Second)
		for seq := range media.Seq(3) {
			hubtest.Sleep(hubtest.Period)
			deliver(seq + 5)
		}
		c.Expect("0:fin@2s 4:fin@10s")
		control.ExpectEnd("unavailable", 16*time.Second)
	})
}

func TestStockViewerOnTooSlowALineIsToldAndInvitedBack(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		r.Directory.Announce("news", true)
		sink, c := r.Sink("video"), r.Connect(0.4, false)
		hubtest.Sleep(0)
		announcements := &hubtest.Stream{Client: c}
		c.Announcements(announcements, lite.AnnounceRequest{})
		control := c.Watch("video", lite.Terms{})
		hubtest.Play(sink, 0, 3)
		c.Expect("")
		control.ExpectEnd("unavailable", 5300*ms)
		want := lite.Announce{Suffix: "news", Active: true}.Append(lite.Announce{Suffix: "news"}.Append(nil))
		if !bytes.HasSuffix(announcements.Data, want) {
			r.Errorf("the announcements are %x", announcements.Data)
		}
	})
}

func TestEveryGroupUpToTheEndIsAccountedFor(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		control := r.Connect(0, false).Watch("video", lite.Terms{})
		hubtest.Play(sink, 3, 3)
		hubtest.Play(sink, 6, 6)
		sink.Signal(contract.Ended, "")
		hubtest.Sleep(time.Second)
		var want []byte
		for _, m := range []lite.Reply{
			{Kind: lite.ReplyStart, Group: 3}, {Kind: lite.ReplyDrop, Group: 4, Last: 5, Code: lite.CodeStale}, {Kind: lite.ReplyEnd, Group: 7},
		} {
			want = m.Append(want, lite.V05)
		}
		if !bytes.Equal(control.Data, want) {
			r.Errorf("the replies are %x, want %x", control.Data, want)
		}
	})
}

// The core waits on behalf of a viewer with a long budget, so it signals nothing.
func TestStalledGroupIsUnavailableInTimeAndSilenceIsNot(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, sparse := r.Sink("video"), r.Sink("subtitles")
		terms := lite.Terms{MaxLatency: 3 * time.Second}
		whole, streaming := r.Connect(0, false).Watch("video", terms), r.Connect(0, true).Watch("video", terms)
		quiet := r.Connect(0, false).Watch("subtitles", terms)
		hubtest.Play(sink, 0, 0)
		sparse.Deliver(&media.Group{Born: time.Now(), Frames: []media.Frame{hubtest.Frame}})
		hubtest.Open(sink, 1, 5)
		hubtest.Sleep(time.Minute)
		whole.ExpectEnd("unavailable", 8500*time.Millisecond)
		streaming.ExpectEnd("unavailable", 8500*time.Millisecond)
		quiet.ExpectEnd("", 0)
	})
}

// Captions have rested for longer than the budget, and another viewer keeps the track.
func TestAJoinerOfARestingTrackIsNotToldUnavailable(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sparse := r.Sink("subtitles")
		before := r.Connect(0, false).Watch("subtitles", lite.Terms{})
		sparse.Deliver(&media.Group{Born: time.Now(), Frames: []media.Frame{hubtest.Frame}})
		hubtest.Sleep(5 * time.Second)
		after := r.Connect(0, false).Watch("subtitles", lite.Terms{})
		hubtest.Sleep(time.Minute)
		before.ExpectEnd("", 0)
		after.ExpectEnd("", 0)
	})
}

func TestALargerBudgetThatIsStillTooShortIsToldSo(t *testing.T) {
	for _, enough := range []bool{false, true} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			sink, c := r.Sink("video"), r.Connect(0, false)
			sink.Signal(contract.TooLong, "groups last 10s")
			c.Watch("video", lite.Terms{}).ExpectEnd("too long", 0)
			raised := c.Watch("video", lite.Terms{MaxLatency: 6 * time.Second})
			if hubtest.Sleep(time.Second); enough {
				sink.Signal(contract.Flowing, "")
			}
			if hubtest.Sleep(9 * time.Second); enough {
				raised.ExpectEnd("", 0)
			} else {
				raised.ExpectEnd("too long", 3*time.Second)
			}
		})
	}
}

// The core is told of the larger budget just after it has found the default too short.
func TestAVerdictThatCrossesALargerBudgetIsNotHeldAgainstIt(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(0, false)
		raised := c.Watch("video", lite.Terms{MaxLatency: 10 * time.Second})
		hubtest.Sleep(200 * time.Millisecond)
		sink.Signal(contract.TooLong, "groups last 6s, which is too long for a latency budget of 4s")
		hubtest.Sleep(200 * time.Millisecond)
		sink.Signal(contract.Flowing, "")
		hubtest.Sleep(5 * time.Second)
		raised.ExpectEnd("", 0)
	})
}

func TestALongBudgetDoesNotPutOffTheSignalForALineThatCollapses(t *testing.T) {
	for line, want := range map[float64]string{0.1: "unavailable", 0.6: ""} {
		for _, kind := range []transport.Kind{transport.TLS, transport.QUIC} {
			hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
				sink, c := r.Sink("video"), r.Connect(0, false)
				c.Over = kind
				control := c.Watch("video", lite.Terms{MaxLatency: 20 * time.Second})
				hubtest.Play(sink, 0, 1)
				c.SetLine(line)
				if hubtest.Play(sink, 2, 6); control.Ending() != want {
					r.Errorf("line %v on %v: 10 s after it fell, the subscription had ended with %q", line, kind, control.Ending())
				}
				// On TCP the signal is behind everything that was written.
				if seen := c.Drained.Sub(r.Start) - 2*hubtest.Period; want != "" && kind == transport.TLS && seen > 10*time.Second {
					r.Errorf("the line was busy until %v after the last group", seen)
				}
			})
		}
	}
}

func TestALongBudgetCarriesAStockViewerOverAStallOfItsLine(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(4, false)
		c.RoundTrip = 80 * ms
		control := c.Watch("video", lite.Terms{MaxLatency: 20 * time.Second})
		hubtest.Play(sink, 0, 1)
		g := hubtest.Open(sink, 2, hubtest.Frames)
		c.Drained = time.Now().Add(5 * time.Second)
		sink.Deliver(g)
		hubtest.Play(sink, 3, 7)
		if hubtest.Sleep(time.Second); len(c.Finished(0)) != 8 || control.Ending() != "" {
			r.Errorf("groups %v came, and then %q", c.Finished(0), control.Ending())
		}
	})
}

// That signal ends a library's watch, and a round trip may be long only for a while.
func TestALongRoundTripDoesNotMakeGroupsTooLong(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(0, false)
		c.RoundTrip = 2 * time.Second
		c.WatchWithNotices(lite.Terms{MaxLatency: 3 * time.Second})
		hubtest.Play(sink, 0, 4)
		c.ExpectSignal(lite.CodeUnavailable, "the latency budget is 3s")
	})
}

func TestAdviceToMoveSaysWhetherTheWholeSiteIsCutOff(t *testing.T) {
	for heard, want := range map[bool]uint64{false: 0, true: 1} {
		hubtest.Run(t, viewer.Options{HearsSite: func() bool { return heard }}, func(r *hubtest.Rig) {
			sink, c := r.Sink("video"), r.Connect(0, false)
			c.WatchWithNotices(lite.Terms{})
			hubtest.Play(sink, 0, 2)
			sink.Signal(contract.CutOff, "")
			hubtest.Sleep(hubtest.Period)
			if got := c.Advice(); len(got) != 1 || got[0].Frames != want {
				r.Errorf("if it hears its site (%v): %+v", heard, got)
			}
		})
	}
}
