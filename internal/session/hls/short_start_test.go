package hls

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

// longAndShort returns a relay that has groups 100 to 107 of a channel, and one that has only the last three.
func longAndShort() (long, short *relay) {
	long = carrying("main", runFrom(1, 100))
	broadcast(100, 104, long)
	short = carrying("main", long.stated)
	broadcast(105, 107, long, short)
	return long, short
}

func TestAPlaylistThatBeganShortStartsNoEarlierAtAnotherRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		long, short := longAndShort()
		lists := short.lists(t)
		equal(t, long.outlineAt(t, lists[0]), "105 106 107")
		equal(t, long.outline(t), "102 103 104 105 106 107")
		for seq := media.Seq(108); seq <= 112; seq++ {
			alike(t, lists, long, short)
			broadcast(seq, seq, long, short)
		}
		equal(t, long.outlineAt(t, lists[0]), "107 108 109 110 111 112")
	})
}

func TestAPlaylistStartsNoEarlierAfterAVisitToAShortOne(t *testing.T) {
	knownbug.Always(t, "it began at 105, and then at 102")
	synctest.Test(t, func(t *testing.T) {
		long, short := longAndShort()
		list := long.join(t, "video")
		first := func(r *relay) string { return strings.Fields(r.outlineAt(t, list))[0] }
		if before, after := first(short), first(long); after < before {
			t.Errorf("it began at %s, and then at %s", before, after)
		}
	})
}
