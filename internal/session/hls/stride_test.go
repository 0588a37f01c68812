package hls

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// inMilliseconds sends groups that are numbered by their timestamps in milliseconds.
func inMilliseconds(from, to media.Seq, relays ...*relay) {
	const stride = media.Stride(period / time.Millisecond)
	for n := from; n <= to; n++ {
		time.Sleep(period)
		for _, r := range relays {
			for _, track := range []string{"video", "audio"} {
				g := r.group(track, n*stride.Step(), time.Duration(n)*period, period)
				g.Stride = stride
				r.deliverTo(track, g)
			}
		}
		synctest.Wait()
	}
}

func TestAPlayerOfGroupsThatAreNumberedInMillisecondsChangesRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := carrying("main", fmp4.Run{})
		inMilliseconds(100, 103, first)
		lists := first.lists(t)
		second := carrying("main", fmp4.Run{})
		inMilliseconds(104, 111, first, second)
		alike(t, lists, first, second)
		equal(t, strings.Contains(first.get(indexFile).Body.String(), "#EXT-X-START"), false)
		equal(t, strings.Count(first.get(lists[0]).Body.String(), "#EXT-X-GAP\n#EXTINF:0.00100,"), 4)
		for _, track := range []string{"video", "audio"} {
			equal(t, first.outlineOf(t, track), "207 208 gap 210 gap 212 gap 214 gap 216")
		}
	})
}
