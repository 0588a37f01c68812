package viewer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

func TestAStockJoinerOnQUICIsSentNoPartOfAGroupThatIsTooOldForItsLine(t *testing.T) {
	for _, line := range []float64{2, 4, 10} {
		for asked := 50 * ms; asked < period; asked += 100 * ms {
			inRig(t, viewer.Options{}, func(r *rig) {
				sink, c := r.sink("video"), r.connect(line, false)
				c.kind, c.rtt = transport.QUIC, 80*ms
				play(sink, 0, 0)
				time.AfterFunc(asked, func() { c.ask(1, 1, lite.Terms{}) })
				play(sink, 1, 4)
				sleep(period)
				got := c.records(1)
				for _, g := range got {
					if g.end != "fin" {
						r.Errorf("line %v, asked after %v: it had %d frames of group %d, and then %q", line, asked, len(g.frames), g.seq, g.end)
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
	inRig(t, viewer.Options{}, func(r *rig) {
		sink, c := r.sink("video"), r.connect(20, false)
		c.kind = transport.QUIC
		first := c.ask(1, 1, lite.Terms{})[0]
		play(sink, 0, 0)
		sleep(1500 * ms)
		first.leave()
		c.ask(2, 1, lite.Terms{})
		if sleep(period); len(c.records(2)) != 1 || c.records(2)[0].end != "fin" {
			r.Errorf("got %v", c.records(2))
		}
	})
}

func TestAStockViewerIsSentNoPartOfALateGroupThatItsLineCannotBring(t *testing.T) {
	for _, kind := range []transport.Kind{transport.TLS, transport.QUIC} {
		for _, line := range []float64{1.5, 2, 4} {
			for late := 25 * ms; late < 1900*ms; late += 100 * ms {
				inRig(t, viewer.Options{}, func(r *rig) {
					sink, c := r.sink("video"), r.connect(line, false)
					c.kind = kind
					c.ask(1, 1, lite.Terms{})
					play(sink, 0, 2)
					g := open(sink, 3, frames)
					sleep(late)
					sink.Deliver(g)
					sleep(period - late)
					sink.Deliver(madeNow(4))
					sleep(period)
					for _, g := range c.records(1) {
						if g.end != "fin" {
							r.Errorf("%v, line %v, late by %v: it had %d frames of group %d, and then %q", kind, line, late, len(g.frames), g.seq, g.end)
						}
					}
					fits := late+time.Duration(float64(period)/line) < period-60*ms
					if got := c.finished(1); len(got) < 3 || fits && len(got) < 4 {
						r.Errorf("%v, line %v, late by %v: of groups 1 to 4 came %v", kind, line, late, got)
					}
				})
			}
		}
	}
}

// madeNow returns a group that has just ended at its source.
func madeNow(seq media.Seq) *media.Group {
	return &media.Group{Seq: seq, Born: time.Now().Add(-period), Source: "main", Frames: slices.Repeat([]media.Frame{frame}, frames), Size: frames * len(frame)}
}
