package hls

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// onASlate returns a relay whose channel has had only a slate, in Unix time.
func onASlate() *relay {
	r, now := carrying(media.Slate, fmp4.Run{ID: 1, Origin: time.Unix(0, 0), Period: period}), media.Seq(time.Now().Unix()/2)
	broadcast(now, now+3, r)
	return r
}

func TestAPlayerThatBeganOnASlateGoesOnAtARelayThatMissedTheFirstSource(t *testing.T) {
	for _, length := range []time.Duration{period, period / 2, 2 * period} {
		for _, phase := range []time.Duration{0, 900 * time.Millisecond, 1100 * time.Millisecond} {
			t.Run(fmt.Sprint(length, " after ", phase), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					witness := onASlate()
					lists := witness.lists(t)
					alike(t, lists, witness, witness)
					time.Sleep(phase)
					// Its encoder takes 200 ms, so the date and the relay's measure may round apart.
					witness.source = "main"
					witness.restart(fmp4.Run{ID: 2, Origin: time.Now().Add(-200 * time.Millisecond), Period: length})
					relays := []*relay{witness}
					for seq := range media.Seq(40 * time.Second / length) {
						if seq == 4 {
							relays = append(relays, carrying("main", witness.stated))
						}
						time.Sleep(length)
						for _, r := range relays {
							r.send(seq, time.Duration(seq)*length, length, "video", "audio")
						}
						alike(t, lists, witness, witness)
					}
					cold := relays[1]
					for _, link := range segmentLinks.FindAllString(witness.get(lists[0]).Body.String(), -1) {
						equal(t, cold.get(link).Body.String(), witness.get(link).Body.String())
					}
					alike(t, lists, witness, cold)
					equal(t, strings.Contains(cold.outlineAt(t, lists[0]), "end"), false)
					equal(t, strings.Contains(cold.outlineAt(t, cold.join(t, "video")), "_c"), false)
				})
			})
		}
	}
}

func TestAPlayerFromBeforeANewCountChangesToARenditionThatNobodyHadAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := carrying("main", runFrom(1, 100))
		broadcast(100, 103, r)
		list := r.join(t, "video")
		expect(t, r.get(list), http.StatusOK)
		r.restart(runFrom(2, 0))
		r.recatalog(func(c *catalog.Catalog) { c.Video.Renditions["video1"] = c.Video.Renditions["video"] })
		broadcast(0, 1, r)
		other := strings.Replace(list, "video", "video1", 1)
		go r.get(other)
		synctest.Wait()
		for seq := media.Seq(2); seq < 10; seq++ {
			time.Sleep(period)
			r.send(seq, time.Duration(seq)*period, period, "video", "video1", "audio")
		}
		equal(t, r.outlineAt(t, other), r.outlineAt(t, list))
	})
}
