package send_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

func TestViewersWhoseThinGroupsWaitForTheCoresGetFewSignsOfLife(t *testing.T) {
	const viewers = 1000
	hubtest.Run(t, viewer.Options{Cores: 1, Egress: 1e12}, func(r *hubtest.Rig) {
		sink := r.SinkWith("video", hubtest.Period)
		play := func(seq media.Seq) { sink.Deliver(hubtest.OpenSmall(sink, seq, time.Now(), 20_000, hubtest.Frames)) }
		play(0)
		var all []*hubtest.Client
		for range viewers {
			c := r.Connect(0, false)
			c.Over = transport.QUIC
			c.WatchWithNotices(lite.Terms{})
			all = append(all, c)
		}
		play(1)
		hubtest.Sleep(0)
		r.Runnable.Store(100) // QUIC's turns now go at the pace of one slow core
		play(2)
		whole := time.Since(r.Start)
		hubtest.Sleep(time.Second)
		var late, signs int
		for _, c := range all {
			if got := c.Records(1); !slices.Equal(c.Finished(1), []media.Seq{1, 2}) {
				r.Errorf("a viewer got %v", c.Finished(0))
				return
			} else if got[len(got)-1].At > whole+50*ms {
				late++
			}
			if slices.ContainsFunc(c.Notices(), func(n lite.Notice) bool { return n.Kind == lite.NoticeAlive && n.Now > whole }) {
				signs++
			}
		}
		if late < viewers/2 || signs > late/4 {
			r.Errorf("%d groups were late, and %d viewers got a sign of life first", late, signs)
		}
	})
}
