package sendqueue

import (
	"testing"
	"time"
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
