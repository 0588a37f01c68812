package hls

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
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

func TestGroupsThatAreNumberedInMillisecondsAreListedInARow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := carrying("main", fmp4.Run{})
		inMilliseconds(100, 102, r)
		for _, track := range []string{"video", "audio"} {
			equal(t, r.outlineOf(t, track), "200000 200001-202000 200002-204000")
			r.samples(t, track)
		}
	})
}

func TestAPlayerOfGroupsThatAreNumberedInMillisecondsChangesRelay(t *testing.T) {
	knownbug.Always(t, "the media sequence fell")
	synctest.Test(t, func(t *testing.T) {
		first := carrying("main", fmp4.Run{})
		inMilliseconds(100, 103, first)
		list := first.join(t)
		second := carrying("main", fmp4.Run{})
		inMilliseconds(104, 111, first, second)
		move(t, list, first, second)
		move(t, list, second, first)
	})
}
