package relay

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
	"github.com/hitless/hitless/internal/transport"
)

// hold keeps a part of an engine busy until the test ends. do is the part's way to run a function.
func hold(t *testing.T, do func(func())) {
	t.Helper()
	held := make(chan struct{})
	go do(func() {
		close(held)
		<-t.Context().Done()
	})
	receive(t, held)
}

func TestFramesWaitNeitherForRoutingNorForOtherShards(t *testing.T) {
	ingress := start(t, "ingress")
	edge := start(t, "edge", ingress)
	asked, finish := make(chan struct{}, 1), make(chan struct{})
	publish(t, ingress, []string{"news"}, func(_ lite.Subscribe, group transport.SendStream) {
		asked <- struct{}{}
		<-finish
		_ = group.WriteFrames(nil, []media.Frame{media.AppendFrame(nil, 0, []byte("on time"))}, true)
	})
	groups := watch(edge, "news", "video")
	receive(t, asked)

	for _, r := range []*Relay{ingress, edge} {
		hold(t, func(f func()) { r.engine.router.do(func(*core.Router, time.Time) { f() }) })
		for _, s := range r.engine.shards {
			if s != r.engine.shardOf("news") {
				hold(t, func(f func()) { s.do(func(*core.Shard, time.Time) { f() }) })
			}
		}
	}
	close(finish)
	if _, got, _ := receive(t, groups).Frames[0].Split(); string(got) != "on time" {
		t.Errorf("got %q", got)
	}
}

// eventually gives up only so that a failure has a message.
func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for ; !holds(); time.Sleep(time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("never: %s", what)
		}
	}
}

func TestBadAdvertClosesItsLinkWhichThenReturns(t *testing.T) {
	ingress := start(t, "ingress")
	log := new(logBuffer)
	edge := startLogged(t, log, "edge", ingress)
	publish(t, ingress, []string{"news"}, func(lite.Subscribe, transport.SendStream) {})
	routed := func() bool { return len(edge.Routes("news")) == 1 }
	eventually(t, "a route", routed)
	sender := ingress.engine.router
	sender.do(func(*core.Router, time.Time) { sender.outbox.Send("edge", wire.Advert{Data: []byte{0x7f}}) })
	eventually(t, "the link's end", func() bool { return strings.Contains(log.String(), "bad advert") })
	eventually(t, "the route's return", routed)
}

func TestStatusCoversEveryShard(t *testing.T) {
	r := start(t, "alone")
	var channels []string
	for i := range 3 * listedAtOnce {
		channels = append(channels, fmt.Sprintf("tv/%03d", i))
	}
	publish(t, r, channels, func(_ lite.Subscribe, group transport.SendStream) {
		_ = group.WriteFrames(nil, []media.Frame{media.AppendFrame(nil, 0, nil)}, true)
	})
	for _, channel := range channels {
		receive(t, watch(r, channel, "video"))
	}
	routes := r.Routes("")
	for i, channel := range channels {
		if i >= len(routes) || routes[i].Channel != channel {
			t.Fatalf("route %d of %d is not %s's", i, len(routes), channel)
		}
	}
}

func TestPeerCannotOpenOneFeedInTwoShards(t *testing.T) {
	r := start(t, "gateway")
	r.engine.LinkUp("peer", 1)
	first := wire.Subscribe{ID: 1, Channel: "a", Source: "main", Track: "video", Hops: []string{"gateway"}}
	second := first
	for r.engine.shardOf(second.Channel) == r.engine.shardOf(first.Channel) {
		second.Channel += "a"
	}
	if err := r.engine.Receive("peer", []wire.Message{first, wire.Unsubscribe{ID: 1}, second}); err != nil {
		t.Fatal(err)
	}
	if err := r.engine.Receive("peer", []wire.Message{first}); err == nil {
		t.Error("a second feed with one ID was taken")
	}
}
