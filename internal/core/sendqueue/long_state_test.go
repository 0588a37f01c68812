package sendqueue

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

// Its frames never expire, and there are too many of them for a live feed.
func TestALongGroupOfStateCrossesALinkThatLiveFramesFill(t *testing.T) {
	var q Class
	pushAll(&q, 0, group(1, 10)...)
	for now := time.Duration(0); now < time.Minute; now += frameGap {
		pushAll(&q, now, frame(2, 1000))
		q.take(nil, now, 1000, true)
	}
	if q.feeds[1] != nil {
		t.Error("after a minute, the state still waits")
	}
}

func TestABurstOfStateThatWaitsOutAStallKeepsFeedsApart(t *testing.T) {
	var q Queue
	now := time.Minute
	push := func(id wire.FeedID, expires Expiry) {
		q.Push(id, false, NewEntry(wire.Frame{ID: id, Data: []byte{1}}, now, expires))
	}
	take := func() int { return len(q.Take(nil, now, false, 1<<20, 0, true)) }
	for range LiveFrames + 1 {
		push(1, 0)
	}
	now += MaxWait + time.Second // the stall
	take()
	for round := range 3 {
		push(2, Expiry(time.Hour))
		push(3, Expiry(time.Hour))
		if sent := take(); sent != 2 {
			t.Fatalf("round %d sent %d of 2 frames", round, sent)
		}
	}
}
