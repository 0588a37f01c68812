package feeds

import (
	"sync/atomic"
	"testing"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/fmp4"
)

func TestAPictureThatStopsUnderManualFailbackCostsAShortBudgetNoGroup(t *testing.T) {
	t.Parallel()
	var skipped atomic.Uint64
	onAir(t, pal, usualStart, func(st *station) {
		st.failBackByHand()
		w, err := client.NewWatcher(client.WatcherConfig{Mesh: st.sites[2].mesh("viewer")})
		st.must(err)
		defer w.Close()
		sub, err := w.Subscribe("tv", "video", client.SubscribeOptions{Budget: 2600 * ms})
		st.must(err)
		go func() {
			var last uint64
			for event, err := sub.Next(st.t.Context()); err == nil; event, err = sub.Next(st.t.Context()) {
				if g, ok := event.(*client.Group); ok {
					if last > 0 {
						skipped.Add(g.Seq - last - 1)
					}
					last = g.Seq
				}
			}
		}()
		st.main.loses = func(s *fmp4.Sample) bool { return s.Track.Codec.IsVideo() && s.PTS()-usualStart >= 15850*ms }
		st.play(20 * s)
	})
	if n := skipped.Load(); n > 0 {
		t.Errorf("the short budget skipped %d groups", n)
	}
}
