package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/meshtest"
)

func TestViewersLeaveAnEncoderThatGoesBlack(t *testing.T) {
	t.Parallel()
	s := newStudio(t)
	s.pair(testCard+encode+"-vf drawbox=c=black:t=fill:enable=gte(t\\,6) "+toMP4, testCard+encode+toMP4)
	s.WaitRoutes("edge", "tv", 2)
	w, err := client.NewWatcher(client.WatcherConfig{Mesh: client.Mesh{Relays: []string{s.Relay("edge").URL()}}})
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	video, err := w.Subscribe("tv", "video", client.SubscribeOptions{})
	if err != nil {
		t.Fatal(err)
	}
	ctx := meshtest.Context(t)
	// Without a switch the viewer would have main again by then, even if it began on the standby.
	for inARow := 0; inARow < 6; {
		event, err := video.Next(ctx)
		if err != nil {
			t.Fatal(err)
		}
		if g, ok := event.(*client.Group); ok && g.Source == "standby" {
			inARow++
		} else if ok {
			inARow = 0
		}
	}
	meshtest.Eventually(t, func() error {
		report, err := s.Relay("edge").Admin().Get(ctx, "/status")
		if err == nil && !strings.Contains(string(report), "Source main is blank: video is black") {
			err = fmt.Errorf("the status is %s", report)
		}
		return err
	})
}
