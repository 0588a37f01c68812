package send_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

func TestAStockJoinerOnQUICIsSentNoPartOfAGroupThatIsTooOldForItsLine(t *testing.T) {
	for _, line := range []float64{2, 4, 10} {
		for asked := 50 * ms; asked < hubtest.Period; asked += 100 * ms {
			hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
				sink, c := r.Sink("video"), r.Connect(line, false)
				c.Over, c.RoundTrip = transport.QUIC, 80*ms
				hubtest.Play(sink, 0, 0)
				time.AfterFunc(asked, func() { c.Ask(1, 1, lite.Terms{}) })
				hubtest.Play(sink, 1, 4)
				hubtest.Sleep(hubtest.Period)
				got := c.Records(1)
				for _, g := range got {
					if g.End != "fin" {
						r.Errorf("line %v, asked after %v: it had %d frames of group %d, and then %q", line, asked, len(g.Frames), g.Seq, g.End)
					}
				}
				if len(got) < 4 || asked < 600*ms && len(got) < 5 {
					r.Errorf("line %v, asked after %v: %d groups came", line, asked, len(got))
				}
			})
		}
	}
}

func TestAStockViewerOnQUICWhoseLineHasBeenQuickChangesChannelAtOnce(t *testing.T) {
	hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(20, false)
		c.Over = transport.QUIC
		first := c.Ask(1, 1, lite.Terms{})[0]
		hubtest.Play(sink, 0, 0)
		hubtest.Sleep(1500 * ms)
		first.Leave()
		c.Ask(2, 1, lite.Terms{})
		if hubtest.Sleep(hubtest.Period); len(c.Records(2)) != 1 || c.Records(2)[0].End != "fin" {
			r.Errorf("got %v", c.Records(2))
		}
	})
}

func TestAStockViewerIsSentNoPartOfALateGroupThatItsLineCannotBring(t *testing.T) {
	for _, kind := range []transport.Kind{transport.TLS, transport.QUIC} {
		for _, line := range []float64{1.5, 2, 4} {
			for late := 25 * ms; late < 1900*ms; late += 100 * ms {
				hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
					sink, c := r.Sink("video"), r.Connect(line, false)
					c.Over = kind
					c.Ask(1, 1, lite.Terms{})
					hubtest.Play(sink, 0, 2)
					g := hubtest.Open(sink, 3, hubtest.Frames)
					hubtest.Sleep(late)
					sink.Deliver(g)
					hubtest.Sleep(hubtest.Period - late)
					sink.Deliver(hubtest.MadeNow(4))
					hubtest.Sleep(hubtest.Period)
					for _, g := range c.Records(1) {
						if g.End != "fin" {
							r.Errorf("%v, line %v, late by %v: it had %d frames of group %d, and then %q", kind, line, late, len(g.Frames), g.Seq, g.End)
						}
					}
					fits := late+time.Duration(float64(hubtest.Period)/line) < hubtest.Period-60*ms
					if got := c.Finished(1); len(got) < 3 || fits && len(got) < 4 {
						r.Errorf("%v, line %v, late by %v: of groups 1 to 4 came %v", kind, line, late, got)
					}
				})
			}
		}
	}
}
