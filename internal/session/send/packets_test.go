package send_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// A full relay's holds all stop at the same limit.
func TestHeldEndsThatFallDueTogetherArePacedAsPackets(t *testing.T) {
	endsArePaced(t, 20_000)
	endsArePaced(t, 80_000) // only these are held
}

func endsArePaced(t *testing.T, rate int) {
	t.Helper()
	const viewers = 1500
	hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(1.4 * viewers * float64(rate))}, func(r *hubtest.Rig) {
		sink := r.SinkWith("video", hubtest.Period)
		play := func(seq media.Seq) { sink.Deliver(hubtest.OpenSmall(sink, seq, time.Now(), rate, hubtest.Frames)) }
		play(0)
		var all []*hubtest.Client
		for range viewers {
			all = append(all, r.WatchAhead(0, lite.Terms{}))
		}
		for seq := range media.Seq(6) {
			play(seq + 1)
		}
		hubtest.Sleep(hubtest.Period)
		together, most := map[time.Duration]int{}, 0
		for _, c := range all {
			for _, g := range c.Records(1) {
				if at := g.At.Truncate(10 * ms); g.Seq == 6 && g.End == "fin" {
					together[at]++
					most = max(most, together[at])
				}
			}
		}
		if most == 0 || most > 150 {
			r.Errorf("%d groups ended within 10 ms", most)
		}
	})
}

func TestAThinGroupIsOneWriteUntilBurstsGrowLongAndThenTwo(t *testing.T) {
	thinGroupsAreOneWrite(t, 350, 350)
	thinGroupsAreOneWrite(t, 600, 45)
}

// thinGroupsAreOneWrite checks that for at least so many of the viewers, on a port that carries 1,000.
func thinGroupsAreOneWrite(t *testing.T, viewers, least int) {
	t.Helper()
	const rate = 20_000
	hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(1000 * rate)}, func(r *hubtest.Rig) {
		sink := r.SinkWith("video", hubtest.Period)
		play := func(seq media.Seq) { sink.Deliver(hubtest.OpenSmall(sink, seq, time.Now(), rate, hubtest.Frames)) }
		play(0)
		var all []*hubtest.Client
		for range viewers {
			all = append(all, r.WatchAhead(0, lite.Terms{}))
		}
		for seq := range media.Seq(4) {
			play(seq + 1)
		}
		hubtest.Sleep(hubtest.Period)
		byWrites := map[int]int{}
		for _, c := range all {
			for _, g := range c.Records(1) {
				if g.Seq == 4 && g.End == "fin" {
					byWrites[g.Writes]++
				}
			}
		}
		if byWrites[1] < least || byWrites[1]+byWrites[2] != len(all) {
			r.Errorf("viewers, by the writes of their group: %v", byWrites)
		}
	})
}

func TestARelayThatIsBehindServesStockViewersFirst(t *testing.T) {
	const rate, viewers = 20_000, 500
	hubtest.Run(t, viewer.Options{Egress: hubtest.EgressFor(2.5 * viewers * rate)}, func(r *hubtest.Rig) {
		sink := r.SinkWith("video", hubtest.Period)
		play := func(seq media.Seq, rate int) {
			sink.Deliver(hubtest.OpenSmall(sink, seq, time.Now(), rate, hubtest.Frames))
		}
		play(0, rate)
		for range viewers {
			r.ConnectAs(0, holding).WatchWithNotices(lite.Terms{})
		}
		stock := r.Connect(0, false)
		stock.Watch("video", lite.Terms{})
		play(1, rate)
		play(2, 2*rate)
		play(3, 2*rate)
		if hubtest.Sleep(300 * ms); len(stock.Finished(3)) != 1 {
			r.Errorf("early in a burst of %v it has only %v", r.Hub.Stats().Window, stock.Finished(0))
		}
	})
}
