package admit_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// fits is how many newcomers to "news" an edge has room for.
const fits = 31

// edge is a relay whose channels each have one track, of the channel's name.
type edge struct {
	*hubtest.Rig
	sizes map[string]int
	seq   media.Seq
}

func atAnEdge(t *testing.T, f func(*edge)) {
	t.Helper()
	hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(50 * 400_000)}, func(r *hubtest.Rig) {
		e := &edge{Rig: r, sizes: map[string]int{"news": 10_000, "sport": 10_000, "radio": 100}}
		for channel := range e.sizes {
			tap, err := r.Hub.Tracks.Tap(channel, channel, 0)
			if err != nil {
				r.Fatal(err)
			}
			defer tap.Close()
			r.Sinks[channel].Info(media.Info{Timescale: 1000, Timing: media.Timing{Period: hubtest.Period, Steady: true}})
		}
		e.play(2)
		f(e)
	})
}

func (e *edge) play(periods int) {
	for range periods {
		groups := map[string]*media.Group{}
		for channel := range e.sizes {
			groups[channel] = &media.Group{Seq: e.seq, Born: time.Now()}
			e.Sinks[channel].Open(e.seq, time.Now())
		}
		for range hubtest.Frames {
			hubtest.Sleep(hubtest.Period / hubtest.Frames)
			for channel, g := range groups {
				frame := media.AppendFrame(nil, 0, make([]byte, e.sizes[channel]))
				g.Frames, g.Size = append(g.Frames, frame), g.Size+len(frame)
				e.Sinks[channel].Append(frame)
			}
		}
		for channel, g := range groups {
			e.Sinks[channel].Deliver(g)
		}
		e.seq++
		hubtest.Sleep(0)
	}
}

// join offers the relay so many viewers of a channel.
func (e *edge) join(viewers int, channel string, mover bool) (streams []*hubtest.Stream) {
	for range viewers {
		c := e.ConnectAs(0, viewer.Config{Ahead: true, Mover: mover})
		c.Watch(lite.NoticeTrack, lite.Terms{})
		streams = append(streams, zapper{Client: c}.watch(channel))
	}
	return streams
}

// add has each of their sessions subscribe to a channel too.
func add(streams []*hubtest.Stream, channel string) (added []*hubtest.Stream) {
	for _, s := range streams {
		added = append(added, zapper{Client: s.Client}.watch(channel))
	}
	return added
}

func leaveAll(streams []*hubtest.Stream) []*hubtest.Stream {
	for _, s := range streams {
		s.Leave()
	}
	hubtest.Sleep(0)
	return streams
}

// expectOpen plays for a while, and then checks how many of the subscriptions are left.
func (e *edge) expectOpen(who string, streams []*hubtest.Stream, least, most int) {
	e.Helper()
	e.play(3)
	if open := len(slices.DeleteFunc(slices.Clone(streams), func(s *hubtest.Stream) bool { return s.Ending() != "" })); open < least || open > most {
		e.Errorf("%d of %d %s are served, not %d to %d", open, len(streams), who, least, most)
	}
}

func TestRoomThatCanBeExchangedGoesToNobodyElse(t *testing.T) {
	atAnEdge(t, func(e *edge) {
		fans := e.join(fits, "news", false)
		e.play(4)
		away := add(leaveAll(fans), "radio")
		e.play(1)
		newcomers := e.join(20, "news", false)
		e.play(1)
		e.expectOpen("who changed back", add(leaveAll(away), "sport"), fits, fits)
		e.expectOpen("newcomers", newcomers, 0, 0)
	})
}

func TestARelayStatesItsSeatsBeforeTheyAreTaken(t *testing.T) {
	atAnEdge(t, func(e *edge) {
		e.join(10, "news", false)
		if e.play(3); e.Hub.Stats().Seats != fits {
			e.Errorf("%+v", e.Hub.Stats())
		}
	})
}

func TestABookingEnds(t *testing.T) {
	for name, end := range map[string]func(*edge, []*hubtest.Stream){
		"with its session": func(_ *edge, left []*hubtest.Stream) {
			for _, s := range left {
				s.Client.Close(0, "")
			}
		},
		"soon without a subscription": func(e *edge, _ []*hubtest.Stream) { e.play(1) },
		"however often the viewer changes between thin channels": func(e *edge, left []*hubtest.Stream) {
			for range 6 {
				left = add(left, "radio")
				e.play(1)
				leaveAll(left)
			}
			add(left, "radio")
		},
	} {
		t.Run(name, func(t *testing.T) {
			atAnEdge(t, func(e *edge) {
				fans := e.join(fits, "news", false)
				e.play(4)
				end(e, leaveAll(fans))
				e.play(1)
				e.expectOpen("newcomers", e.join(fits, "news", false), fits-1, fits)
			})
		})
	}
}

func TestSessionsThatComeAndGoInTurnBookLittle(t *testing.T) {
	atAnEdge(t, func(e *edge) {
		for range 20 {
			stream := e.join(1, "news", false)
			hubtest.Sleep(60 * ms)
			leaveAll(stream)
		}
		if left := e.Hub.Stats().Headroom; left < 0.9 {
			e.Errorf("they left %.2f of the room", left)
		}
	})
}

func TestAViewerWhoSubscribesBeforeItLeavesHoldsOneSeat(t *testing.T) {
	atAnEdge(t, func(e *edge) {
		fans := e.join(15, "news", false)
		e.play(6)
		add(fans, "sport")
		e.play(1)
		leaveAll(fans)
		e.play(1)
		e.expectOpen("newcomers", e.join(fits, "news", false), fits-15, fits-15)
	})
}

func TestMoreThanAViewerHadIsANewcomersRequest(t *testing.T) {
	for name, c := range map[string]struct {
		first string
		keeps bool
		room  int
	}{"a heavier channel": {"radio", false, fits - 18}, "a second channel": {"news", true, fits - 28}} {
		t.Run(name, func(t *testing.T) {
			atAnEdge(t, func(e *edge) {
				e.join(18, "news", false)
				growers := e.join(10, c.first, true)
				if !c.keeps {
					growers = append(growers, e.join(10, c.first, false)...)
				}
				if e.play(6); !c.keeps {
					leaveAll(growers)
				}
				more := add(growers, "sport")
				e.play(1)
				e.expectOpen("who asked for more", more, c.room, c.room)
				e.expectOpen("who then came as movers", e.join(5, "sport", true), 0, 0)
			})
		})
	}
}

func TestWaitingForADeadChannelTakesNoSeat(t *testing.T) {
	for _, condition := range []contract.Condition{contract.CutOff, contract.Unavailable, contract.Ended} {
		atAnEdge(t, func(e *edge) {
			hubtest.Sleep(3 * hubtest.Period)
			e.Sinks["sport"].Signal(condition, "")
			if e.join(fits, "sport", true); e.Hub.Stats().Headroom < 1 {
				e.Errorf("in condition %d: %+v", condition, e.Hub.Stats())
			}
		})
	}
}

func TestARiseInBitrateCostsItsOwnNewestViewersTheirSeats(t *testing.T) {
	atAnEdge(t, func(e *edge) {
		fans, steady := e.join(20, "sport", false), e.join(11, "news", false)
		e.play(3)
		e.sizes["sport"] *= 2
		e.expectOpen("of its first viewers", fans[:13], 13, 13)
		e.expectOpen("of the other channel's", steady, 11, 11)
		for _, s := range fans[13:] {
			if s.Ending() != "overloaded" {
				e.Errorf("one of its last viewers was told %q", s.Ending())
			}
		}
	})
}

func TestOneLargeGroupCostsNobodyASeat(t *testing.T) {
	atAnEdge(t, func(e *edge) {
		fans := e.join(fits, "sport", false)
		e.play(3)
		e.sizes["sport"] *= 2
		e.play(1)
		e.sizes["sport"] /= 2
		e.play(6)
		e.expectOpen("viewers", fans, fits, fits)
	})
}

func TestAViewerWhoOnceWantedTwoChannelsCanStillChangeAtAFullRelay(t *testing.T) {
	atAnEdge(t, func(e *edge) {
		fan := e.join(fits, "news", false)[:1]
		e.play(6)
		e.expectOpen("second channels", add(fan, "sport"), 0, 0)
		e.play(16)
		next := add(fan, "sport")
		e.play(1)
		leaveAll(fan)
		e.expectOpen("next channels", next, 1, 1)
	})
}
