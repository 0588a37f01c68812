package feed_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/wire"
)

func TestAFullLinkIsAskedForNoMore(t *testing.T) {
	r := &transit{t: t, now: time.Unix(1000, 0)}
	r.table = feed.NewTable(feed.Config{Name: "t", Send: r.send, MaxAsked: 2})
	for _, peer := range []string{"u", "e", "f"} {
		r.table.LinkUp(peer)
	}
	ask := func(peer string, id wire.FeedID, track string) {
		m := subscribe(id, "u", wire.Want{Keep: time.Second})
		m.Track = track
		r.from(peer, m)
	}
	flows := func(id wire.FeedID) {
		r.from("u", wire.Progress{ID: id, Report: wire.Report{State: wire.Live, Life: 1}})
		r.sent = nil
	}
	sweep := func() {
		r.now = r.now.Add(time.Second)
		r.table.Tick(r.now)
		r.table.Flush(r.now)
	}
	broken, waiting := fmt.Sprint("state ", int(wire.Broken)), fmt.Sprint("state ", int(wire.Waiting))
	ask("e", 1, "video")
	ask("f", 1, "junk")
	flows(1)
	ask("e", 2, "audio")
	r.expect("u: unsubscribe, f: " + broken + ", u: subscribe watch")
	sweep()
	r.expect("")
	flows(3)
	ask("e", 3, "captions") // no feed is left that has brought nothing
	r.expect("e: " + broken)
	r.from("f", wire.Unsubscribe{ID: 1})
	r.from("e", wire.Unsubscribe{ID: 1})
	r.expect("u: unsubscribe")
	sweep()
	r.expect("u: subscribe watch, e: " + waiting)
}
