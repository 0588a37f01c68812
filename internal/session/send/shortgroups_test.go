package send_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// A mover who was away for long is owed groups with next to none of their budget left, so a short delay loses one. If they are
// shorter than its round trip, the next runs out before the line is known to be empty. A proxy hides that round trip from the kernel.
func TestShortGroupsCatchUpAfterOneIsGivenUp(t *testing.T) {
	const away = 5 * time.Second
	for _, each := range []time.Duration{40 * ms, 20 * ms, 100 * ms} {
		for _, trip := range []time.Duration{80 * ms, 30 * ms, 150 * ms} {
			hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
				defer playSound(r, each)()
				hubtest.Sleep(away)
				c := r.ConnectAs(0, viewer.Config{Ahead: true})
				c.Sluggish = trip
				c.Stopped.Store(true)
				c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
				c.Watch("audio", lite.Terms{Start: lite.At(0)})
				hubtest.Sleep(each)
				c.Stopped.Store(false)
				hubtest.Sleep(3 * trip)
				if len(c.Finished(media.Seq(away/each))) == 0 {
					r.Errorf("with groups of %v and a round trip of %v, it got only %v", each, trip, c.Finished(0))
				}
			})
		}
	}
}
