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

// A stock viewer's groups each wait for an answer, so the oldest that it asks for run out one after another.
func TestAStockViewerBehindAProxyCatchesUpOnShortGroups(t *testing.T) {
	const away = 5 * time.Second
	for _, each := range []time.Duration{40 * ms, 20 * ms, 100 * ms} {
		for _, trip := range []time.Duration{80 * ms, 30 * ms, 150 * ms} {
			hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
				defer playSound(r, each)()
				hubtest.Sleep(away)
				c := r.Connect(0, false)
				c.Sluggish = trip
				c.Watch("audio", lite.Terms{Start: lite.At(0)})
				hubtest.Sleep(5 * away)
				if got, want := len(c.Finished(media.Seq(away/each))), int((5*away-time.Second)/each); got < want {
					r.Errorf("with groups of %v and a round trip of %v, it got %d of the %d that followed its request", each, trip, got, want)
				}
			})
		}
	}
}

func TestASlowReaderOfShortGroupsDoesNotPassForALongPath(t *testing.T) {
	const each, sound = 20 * ms, 128_000.0 / hubtest.Bitrate
	for _, line := range []float64{0.05, 0.1, 0.3, 0.5, 0.7, 0.9} {
		for _, trip := range []time.Duration{0, 80 * ms} {
			hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
				defer playSound(r, each)()
				c := r.Connect(line*sound, false)
				c.Sluggish = trip
				c.Watch("audio", lite.Terms{})
				hubtest.Sleep(time.Minute)
				for _, g := range c.Records(1) {
					if age := g.At - time.Duration(g.Seq)*each; g.End == "fin" && age > media.DefaultBudget {
						r.Fatalf("line %v, round trip %v: group %d came at the age of %v", line, trip, g.Seq, age)
					}
				}
				if len(c.Finished(media.Seq(50*time.Second/each))) == 0 {
					r.Errorf("line %v, round trip %v: it has stopped", line, trip)
				}
			})
		}
	}
}
