package admit_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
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
