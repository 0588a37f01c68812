package viewer_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

func (c *client) watchWithNotices(terms lite.Terms) *stream {
	control := c.subscribe("video", terms)
	c.subscribe(lite.NoticeTrack, lite.Terms{})
	return control
}

func (c *client) expectSignal(code lite.Code, text string) {
	c.rig.Helper()
	all := c.notices()
	if n := all[len(all)-1]; n.Kind != lite.NoticeSignal || n.Code != code || !strings.Contains(n.Text, text) {
		c.rig.Errorf("the last notice is %+v, want %v with %q", n, code, text)
	}
}

func TestConditionsEndSubscriptions(t *testing.T) {
	for condition, want := range map[port.Condition]lite.Code{
		port.Unavailable: lite.CodeUnavailable, port.Renumbered: lite.CodeRenumbered, port.TooLong: lite.CodeTooLong,
	} {
		inRig(t, viewer.Options{}, func(r *rig) {
			sink, c := r.sink("video"), r.connect(0, false)
			control := c.watchWithNotices(lite.Terms{})
			play(sink, 0, 0)
			sink.Signal(condition, "why")
			if condition == port.Renumbered {
				sink.Signal(port.Flowing, "why")
			}
			sleep(0)
			control.expectEnd(want.String(), period)
			c.expectSignal(want, "why")
		})
	}
}

func TestEndedComesAfterTheLastGroupAndAPause(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.connect(2, false)
		control, stock := c.watchWithNotices(lite.Terms{}), r.connect(0, false).subscribe("video", lite.Terms{})
		play(sink, 0, 0)
		sink.Signal(port.Ended, "")
		sleep(5 * time.Second)
		c.expect("0:fin@3s")
		control.expectEnd("fin", 4*time.Second)
		c.expectSignal(lite.CodeEnded, "")
		stock.expectEnd("fin", 2300*time.Millisecond)
	})
}

// A browser drops the groups that it has yet to read when the FIN comes, and its page may be busy.
func TestALibraryIsToldOfTheEndAndGetsNoFINWhileItsLastGroupIsFresh(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c, patient := r.sink("video"), r.connect(0, false), r.connect(0, false)
		control, late := c.watchWithNotices(lite.Terms{}), patient.watchWithNotices(lite.Terms{MaxLatency: 30 * time.Second})
		play(sink, 0, 0)
		sink.Signal(port.Ended, "")
		sleep(400 * time.Millisecond)
		c.expectSignal(lite.CodeEnded, "")
		sink.Signal(port.Flowing, "")
		play(sink, 1, 3)
		c.expect("0:fin@2s")
		control.expectEnd("fin", 4*time.Second)
		late.expectEnd("fin", 7*time.Second)
	})
}

func TestGroupsThatFitTheBudgetButComeLateAreNotTooLong(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.connect(0, false)
		c.watchWithNotices(lite.Terms{MaxLatency: 2400 * time.Millisecond})
		play(sink, 0, 1)
		for seq := range media.Seq(4) {
			g := open(sink, 2+seq, frames)
			g.Born = g.Born.Add(-500 * time.Millisecond)
			sink.Deliver(g)
		}
		sleep(0)
		c.expectSignal(lite.CodeUnavailable, "2.4s")
	})
}

func TestRequestOnAnUnavailableTrackIsHeldForAWhile(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink := r.sink("video")
		sink.Signal(port.Unavailable, "")
		early := r.connect(0, false).subscribe("video", lite.Terms{})
		sleep(4 * time.Second)
		early.expectEnd("unavailable", 3*time.Second)

		c := r.connect(0, false)
		c.subscribe("video", lite.Terms{})
		sleep(time.Second)
		sink.Signal(port.Flowing, "")
		play(sink, 7, 8)
		c.expect("7:fin@7s 8:fin@9s")
	})
}

func TestTrackInfoOfAnUnknownChannelIsAnsweredInTime(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		c := r.connect(0, false)
		s := &stream{client: c}
		c.TrackInfo(s, lite.TrackRequest{Path: "nowhere", Track: "video"})
		s.expectEnd("unavailable", 7*time.Second)
	})
}

func TestShortBudgetGetsAnErrorWithBothFigures(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, short, tight := r.sink("video"), r.connect(0, false), r.connect(0, false)
		short.watchWithNotices(lite.Terms{MaxLatency: time.Second})
		tight.watchWithNotices(lite.Terms{MaxLatency: 2010 * time.Millisecond})
		play(sink, 0, 0)
		short.expectSignal(lite.CodeTooLong, "2s, and the latency budget is 1s")
		play(sink, 1, 3)
		tight.expectSignal(lite.CodeTooLong, "2.01s")
	})
}

func TestGroupsThatAreLongByArrivalTimesAreOnlyUnavailable(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, short := r.sink("video"), r.connect(0, false)
		sink.Info(media.Info{Timescale: 1000, Unstamped: true})
		short.watchWithNotices(lite.Terms{MaxLatency: time.Second})
		play(sink, 0, 3)
		short.expectSignal(lite.CodeUnavailable, "2s, and the latency budget is 1s")
	})
}

func TestStartBeyondTheLiveEdgeIsNotLeftWaiting(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink := r.sink("video")
		near := r.connect(0, false).subscribe("video", lite.Terms{Start: lite.At(9)})
		far := r.connect(0, false).subscribe("video", lite.Terms{Start: lite.At(5000)})
		play(sink, 0, 4)
		near.expectEnd("unavailable", 8*time.Second)
		far.expectEnd("renumbered", 8*time.Second)
	})
}

func TestRelayKeepsItsPromisesToSpeakAndIsQuietInHealth(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.connect(0, false)
		c.watchWithNotices(lite.Terms{})
		play(sink, 0, 4)
		sink.Signal(port.CutOff, "")
		sleep(5 * time.Second)

		var promised time.Duration
		var healthy, moves int
		for _, n := range c.notices()[1:] {
			if promised != 0 && n.Now > promised {
				r.Errorf("%+v came after %v", n, promised)
			}
			promised = n.Now + n.Next
			switch {
			case n.Kind == lite.NoticeMove:
				moves++
			case n.Now > period && n.Now <= 5*period:
				healthy++
				if n.Kind != lite.NoticeGroup || n.Age != period || n.Frames != frames || n.Text != "main" || n.Next > period+50*time.Millisecond {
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
	inRig(t, viewer.Options{}, func(r *rig) {
		play(r.sink("video"), 0, 0)
		c := r.connect(0, false)
		c.watchWithNotices(lite.Terms{})
		if !slices.ContainsFunc(c.notices(), func(n lite.Notice) bool { return n.Kind == lite.NoticeGroup && n.Seq == 0 }) {
			r.Errorf("got %+v", c.notices())
		}
	})
}

func TestAnnouncementsFollowTheDirectory(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		r.directory.Announce("news/one", true)
		r.directory.Announce("newsroom", true)
		sleep(0)
		c := r.connect(0, false)
		s := &stream{client: c}
		c.Announcements(s, lite.AnnounceRequest{Prefix: "news"})
		for _, active := range []bool{true, false, true} {
			r.directory.Announce("news/one", active)
			r.directory.Announce("sport", active)
		}
		sleep(0)

		replies := lite.NewReader(bytes.NewReader(s.data), lite.V05)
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
	inRig(t, viewer.Options{}, func(r *rig) {
		c := r.connect(0, false)
		for range viewer.MaxSubscriptions {
			c.subscribe("video", lite.Terms{}).expectEnd("", 0)
		}
		c.subscribe("video", lite.Terms{}).expectEnd("limit", 0)
	})
}

// A viewer with a larger budget can make the core deliver groups that are too old for this one.
func TestOldGroupsAreABacklogOnceAndUnavailableIfTheyLast(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.connect(0, false)
		control := c.subscribe("video", lite.Terms{})
		deliver := func(seq media.Seq) {
			sink.Deliver(&media.Group{Seq: seq, Born: r.start.Add(time.Duration(seq) * period), Frames: []media.Frame{frame}})
			sleep(time.Millisecond)
		}
		play(sink, 0, 0)
		sleep(8 * time.Second)
		for seq := range media.Seq(4) {
			deliver(seq + 1)
		}
		sleep(3 * time.Second)
		for seq := range media.Seq(3) {
			sleep(period)
			deliver(seq + 5)
		}
		c.expect("0:fin@2s 4:fin@10s")
		control.expectEnd("unavailable", 16*time.Second)
	})
}

func TestStockViewerOnTooSlowALineIsToldAndInvitedBack(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		r.directory.Announce("news", true)
		sink, c := r.sink("video"), r.connect(0.4, false)
		sleep(0)
		announcements := &stream{client: c}
		c.Announcements(announcements, lite.AnnounceRequest{})
		control := c.subscribe("video", lite.Terms{})
		play(sink, 0, 3)
		c.expect("")
		control.expectEnd("unavailable", 5300*ms)
		want := lite.Announce{Suffix: "news", Active: true}.Append(lite.Announce{Suffix: "news"}.Append(nil))
		if !bytes.HasSuffix(announcements.data, want) {
			r.Errorf("the announcements are %x", announcements.data)
		}
	})
}

func TestEveryGroupUpToTheEndIsAccountedFor(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink := r.sink("video")
		control := r.connect(0, false).subscribe("video", lite.Terms{})
		play(sink, 3, 3)
		play(sink, 6, 6)
		sink.Signal(port.Ended, "")
		sleep(time.Second)
		var want []byte
		for _, m := range []lite.Reply{
			{Kind: lite.ReplyStart, Group: 3}, {Kind: lite.ReplyDrop, Group: 4, Last: 5, Code: lite.CodeStale}, {Kind: lite.ReplyEnd, Group: 7},
		} {
			want = m.Append(want, lite.V05)
		}
		if !bytes.Equal(control.data, want) {
			r.Errorf("the replies are %x, want %x", control.data, want)
		}
	})
}

// The core waits on behalf of a viewer with a long budget, so it signals nothing.
func TestStalledGroupIsUnavailableInTimeAndSilenceIsNot(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, sparse := r.sink("video"), r.sink("subtitles")
		terms := lite.Terms{MaxLatency: 3 * time.Second}
		whole, streaming := r.connect(0, false).subscribe("video", terms), r.connect(0, true).subscribe("video", terms)
		quiet := r.connect(0, false).subscribe("subtitles", terms)
		play(sink, 0, 0)
		sparse.Deliver(&media.Group{Born: time.Now(), Frames: []media.Frame{frame}})
		open(sink, 1, 5)
		sleep(time.Minute)
		whole.expectEnd("unavailable", 8500*time.Millisecond)
		streaming.expectEnd("unavailable", 8500*time.Millisecond)
		quiet.expectEnd("", 0)
	})
}

// Captions have rested for longer than the budget, and another viewer keeps the track.
func TestAJoinerOfARestingTrackIsNotToldUnavailable(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sparse := r.sink("subtitles")
		before := r.connect(0, false).subscribe("subtitles", lite.Terms{})
		sparse.Deliver(&media.Group{Born: time.Now(), Frames: []media.Frame{frame}})
		sleep(5 * time.Second)
		after := r.connect(0, false).subscribe("subtitles", lite.Terms{})
		sleep(time.Minute)
		before.expectEnd("", 0)
		after.expectEnd("", 0)
	})
}

func TestALargerBudgetThatIsStillTooShortIsToldSo(t *testing.T) {
	for _, enough := range []bool{false, true} {
		inRig(t, viewer.Options{}, func(r *rig) {
			sink, c := r.sink("video"), r.connect(0, false)
			sink.Signal(port.TooLong, "groups last 10s")
			c.subscribe("video", lite.Terms{}).expectEnd("too long", 0)
			raised := c.subscribe("video", lite.Terms{MaxLatency: 6 * time.Second})
			if sleep(time.Second); enough {
				sink.Signal(port.Flowing, "")
			}
			if sleep(9 * time.Second); enough {
				raised.expectEnd("", 0)
			} else {
				raised.expectEnd("too long", 3*time.Second)
			}
		})
	}
}

// The core is told of the larger budget just after it has found the default too short.
func TestAVerdictThatCrossesALargerBudgetIsNotHeldAgainstIt(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.connect(0, false)
		raised := c.subscribe("video", lite.Terms{MaxLatency: 10 * time.Second})
		sleep(200 * time.Millisecond)
		sink.Signal(port.TooLong, "groups last 6s, which is too long for a latency budget of 4s")
		sleep(200 * time.Millisecond)
		sink.Signal(port.Flowing, "")
		sleep(5 * time.Second)
		raised.expectEnd("", 0)
	})
}

func TestALongBudgetDoesNotPutOffTheSignalForALineThatCollapses(t *testing.T) {
	for line, want := range map[float64]string{0.1: "unavailable", 0.6: ""} {
		for _, kind := range []transport.Kind{transport.TLS, transport.QUIC} {
			inRig(t, viewer.Options{}, func(r *rig) {
				sink, c := r.sink("video"), r.connect(0, false)
				c.kind = kind
				control := c.subscribe("video", lite.Terms{MaxLatency: 20 * time.Second})
				play(sink, 0, 1)
				c.setLine(line)
				if play(sink, 2, 6); control.ending() != want {
					r.Errorf("line %v on %v: 10 s after it fell, the subscription had ended with %q", line, kind, control.ending())
				}
				// On TCP the signal is behind everything that was written.
				if seen := c.drained.Sub(r.start) - 2*period; want != "" && kind == transport.TLS && seen > 10*time.Second {
					r.Errorf("the line was busy until %v after the last group", seen)
				}
			})
		}
	}
}

func TestALongBudgetCarriesAStockViewerOverAStallOfItsLine(t *testing.T) {
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.connect(4, false)
		c.rtt = 80 * ms
		control := c.subscribe("video", lite.Terms{MaxLatency: 20 * time.Second})
		play(sink, 0, 1)
		g := open(sink, 2, frames)
		c.drained = time.Now().Add(5 * time.Second)
		sink.Deliver(g)
		play(sink, 3, 7)
		if sleep(time.Second); len(c.finished(0)) != 8 || control.ending() != "" {
			r.Errorf("groups %v came, and then %q", c.finished(0), control.ending())
		}
	})
}
