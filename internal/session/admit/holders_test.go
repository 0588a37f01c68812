package admit_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/admit"
	"github.com/hitless/hitless/internal/session/viewer"
)

func home(n int) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, byte(n)}) }

// playing counts the subscriptions that have not been ended.
func playing(controls []*hubtest.Stream) (n int) {
	for _, c := range controls {
		if c.Ending() == "" {
			n++
		}
	}
	return n
}

func TestAClientThatTakesEverySeatGivesWayToOthersAndOnlyAsFarAsTheyNeed(t *testing.T) {
	for name, listed := range map[string][]netip.Prefix{"a stranger": nil, "a balancer": {netip.PrefixFrom(home(0), 32)}} {
		hubtest.Run(t, viewer.Options{Capacity: 100 * hubtest.Bitrate, Listed: listed}, func(r *hubtest.Rig) {
			sink := r.Sink("video")
			var hogs, others []*hubtest.Stream
			hubtest.Play(sink, 0, 1)
			for seq := media.Seq(2); seq < 8; seq++ {
				r.From = home(0)
				for range 120 - playing(hogs) { // it comes back as often as it is turned out
					hogs = append(hogs, r.ConnectAs(0, viewer.Config{Mover: true}).Watch("video", lite.Terms{}))
				}
				hubtest.Sleep(300 * ms)
				for range 5 {
					r.From = home(1 + len(others))
					if r.Hub.Busy(false) && r.Hub.MayMakeWay(r.From) != (listed == nil) {
						r.Errorf("beside %s, the hello of %v was misjudged", name, r.From)
					}
					others = append(others, r.Connect(0, false).Watch("video", lite.Terms{}))
				}
				hubtest.Play(sink, seq, seq)
			}
			hubtest.Sleep(time.Second)
			want := map[bool]int{true: len(others)}[listed == nil]
			if all := playing(hogs) + playing(others); playing(others) != want || all < 80 || all > 100 {
				r.Errorf("%s has %d seats, and %d of %d others play", name, playing(hogs), playing(others), len(others))
			}
		})
	}
}

func TestNobodyGivesWayAtARelayThatIsFullOfHouseholds(t *testing.T) {
	hubtest.Run(t, viewer.Options{Capacity: 100 * hubtest.Bitrate}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		hubtest.Play(sink, 0, 1)
		var seated []*hubtest.Stream
		for i := range 78 {
			r.From = home(i / 6)
			seated = append(seated, r.Connect(0, false).Watch("video", lite.Terms{}))
		}
		hubtest.Play(sink, 2, 3)
		before := playing(seated)
		for i := range 30 {
			r.From = home(100 + i)
			r.Connect(0, false).Watch("video", lite.Terms{})
		}
		if hubtest.Play(sink, 4, 7); before < 70 || playing(seated) != before || r.Hub.Stats().Refused == 0 {
			r.Errorf("%d played, and then %d: %+v", before, playing(seated), r.Hub.Stats())
		}
	})
}

func TestOneClientsLateAcknowledgementsAreNoQueue(t *testing.T) {
	for _, delay := range []time.Duration{250 * ms, time.Second} {
		inCrowd(t, 0, func(r *hubtest.Rig, join func(int) []*hubtest.Client, play func(int)) {
			hog := join(1500)
			play(10)
			r.From = home(1)
			join(1)
			play(2)
			delayAcks(hog, delay)
			if play(10); r.Hub.Tight() || r.Hub.Stats().Served < 1 {
				r.Errorf("with answers after %v: %+v", delay, r.Hub.Stats())
			}
		})
	}
}

// A recorder has a session for each channel. The hog is the smaller of the two.
func TestNewcomersTurnOutNoRecorderAndNoLoneViewer(t *testing.T) {
	for name, c := range map[string]struct{ channels, tracks, hogs int }{
		"a recorder": {12, 3, 0}, "one dear viewer": {1, 30, 0}, "a recorder beside a hog": {12, 3, 30},
	} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, viewer.Options{Capacity: 100 * hubtest.Bitrate}, func(r *hubtest.Rig) {
				var first, hogs, others []*hubtest.Stream
				r.From = home(0)
				sinks := []contract.Sink{r.Sink("video")}
				for i := range c.channels {
					session, track := r.Connect(0, false), fmt.Sprint("video", i)
					for id := range c.tracks {
						control := &hubtest.Stream{Client: session}
						session.Subscribe(control, lite.Subscribe{ID: uint64(id), Path: fmt.Sprint("tv", i), Track: track})
						first = append(first, control)
					}
					hubtest.Sleep(ms)
					r.Mu.Lock()
					sink := r.Sinks[track]
					r.Mu.Unlock()
					sink.Info(media.Info{Timescale: 1000})
					sinks = append(sinks, sink)
				}
				for seq := range media.Seq(16) {
					switch {
					case seq == 4:
						r.From = home(1)
						for range c.hogs {
							hogs = append(hogs, r.Connect(0, false).Watch("video", lite.Terms{}))
						}
					case seq > 5:
						for range 10 {
							r.From = home(2 + len(others))
							others = append(others, r.Connect(0, false).Watch("video", lite.Terms{}))
						}
					}
					for _, sink := range sinks[1:] {
						sink.Deliver(hubtest.MadeNow(seq))
					}
					hubtest.Play(sinks[0], seq, seq)
				}
				if playing(first) != len(first) || playing(hogs) > c.hogs/2 || playing(others) == len(others) {
					r.Errorf("%s keeps %d of %d seats, the hog %d of %d, and %d newcomers play", name, playing(first), len(first), playing(hogs), c.hogs, playing(others))
				}
			})
		})
	}
}

func TestPlayersThatCannotLeaveMakeNoRoom(t *testing.T) {
	opts := viewer.Options{Capacity: 40 * hubtest.Bitrate, CPU: func() time.Duration { return 0 }}
	hubtest.Run(t, opts, func(r *hubtest.Rig) {
		var in []admit.Player
		for second := range 120 {
			p := admit.Player{From: netip.AddrPortFrom(home(max(second-23, 0)), uint16(1000+second))} // 24 in an office, and then homes
			if r.Hub.TakesPlayers(p.From.Addr(), false) && r.Hub.AdmitPlayer(p, hubtest.Bitrate) {
				in = append(in, p)
			}
			for _, p := range in {
				r.Hub.KeepPlayer(p, admit.Reload{Video: true, Rate: hubtest.Bitrate, Target: time.Second})
				size := int(hubtest.Bitrate) / 8
				r.Hub.SentToPlayer(p, size, 0, r.Hub.ChargePlayer(p, size))
			}
			hubtest.Sleep(time.Second)
		}
		if len(in) <= 24 || len(in) > 32 {
			r.Errorf("%d play, where newcomers may fill 32 seats", len(in))
		}
	})
}

func TestOneSessionThatReadsManyCopiesKeepsNobodyOut(t *testing.T) {
	knownbug.Always(t, `a newcomer got "overloaded"`)
	hubtest.Run(t, viewer.Options{Capacity: 100 * hubtest.Bitrate}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		hubtest.Play(sink, 0, 1)
		r.ConnectAs(0, viewer.Config{Mover: true}).Ask(1, 90, lite.Terms{})
		hubtest.Play(sink, 2, 3)
		r.From = home(1)
		control := r.Connect(0, false).Watch("video", lite.Terms{})
		if hubtest.Play(sink, 4, 5); control.Ending() != "" {
			r.Errorf("a newcomer got %q", control.Ending())
		}
	})
}
