package e2e

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/meshtest"
	"github.com/hitless/hitless/internal/clients/synthetic"
)

func TestAnyViewerMayHaveTheStandbysCopyOfABridgeOnly(t *testing.T) {
	o := operate(t, "", "edge,in1 edge,in2")
	token, _, _ := o.publishPair()
	// first returns a low-latency subscription and its first whole group.
	first := func(relay, avoid string) (*client.Subscription, *client.Group, error) {
		w, err := client.NewWatcher(client.WatcherConfig{Mesh: o.reach(token, relay), ListedOnly: true, Buffer: 300 * time.Millisecond})
		o.check(err)
		t.Cleanup(w.Close)
		sub, err := w.Subscribe("news/one", synthetic.Track, client.SubscribeOptions{Early: true, Avoid: avoid})
		o.check(err)
		for ctx := meshtest.Context(t); ; {
			event, err := sub.Next(ctx)
			if frame, ok := event.(client.EarlyFrame); ok && frame.Timescale == 0 {
				t.Fatal("an early frame has no timescale")
			}
			if group, ok := event.(*client.Group); ok || err != nil {
				return sub, group, err
			}
		}
	}
	if _, _, err := first("edge", "main"); !errors.Is(err, client.ErrRefused) {
		t.Errorf("with no bridge in the line-up: %v", err)
	}
	o.list("{match: news/one, sources: {main: in1, backup: in2}, bridge: " + synthetic.Track + "}")
	for _, relay := range []string{"edge", "in1"} {
		meshtest.Eventually(t, func() error { // the relay reloads its file
			_, group, err := first(relay, "main")
			if err == nil && group.Source != "backup" {
				return errors.New("the bridge comes from " + group.Source)
			}
			return err
		})
	}
	sub, group, err := first("edge", "")
	o.check(err)
	if tracks, avoid := sub.Bridges(); !slices.Equal(tracks, []string{synthetic.Track}) || avoid != group.Source {
		t.Errorf("the viewer is offered %q, avoiding %q", tracks, avoid)
	}
	if _, _, err := first("edge", "nobody"); !errors.Is(err, client.ErrRefused) {
		t.Errorf("avoiding a source that is not listed: %v", err)
	}

	bridge, _, err := first("edge", "main")
	o.check(err)
	file, err := os.ReadFile(o.file)
	o.check(err)
	o.rewrite(strings.Replace(string(file), ", bridge: "+synthetic.Track, "", 1))
	for ctx := meshtest.Context(t); err == nil; {
		_, err = bridge.Next(ctx)
	}
	if !errors.Is(err, client.ErrRefused) {
		t.Errorf("once the line-up had lost the bridge: %v", err)
	}
}
