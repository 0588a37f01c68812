package relay

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/source"
	"github.com/hitless/hitless/internal/transport"
)

func TestEveryChannelOfAFullSessionReachesItsOwnViewers(t *testing.T) {
	ingress := start(t, "ingress")
	edge := start(t, "edge", start(t, "gateway", ingress))
	var channels []string
	for i := range source.MaxChannels {
		channels = append(channels, fmt.Sprint("tv/", i))
	}
	// As with aligned channels, no group ends until all have begun.
	var begun atomic.Int32
	all := make(chan struct{})
	publish(t, ingress, channels, func(s lite.Subscribe, group transport.SendStream) {
		if int(begun.Add(1)) == len(channels)*len(tracks) {
			close(all)
		}
		select {
		case <-all:
			_ = group.WriteFrames(nil, []media.Frame{media.AppendFrame(nil, 0, []byte(s.Path+" "+s.Track))}, true)
		case <-t.Context().Done():
		}
	})
	sinks := map[string]sink{}
	for _, channel := range channels {
		for _, track := range tracks {
			sinks[channel+" "+track] = watch(edge, channel, track)
		}
	}
	for name, s := range sinks {
		if _, got, _ := receive(t, s).Frames[0].Split(); string(got) != name {
			t.Fatalf("the viewers of %s got the group of %s", name, got)
		}
	}
}

func TestGroupOfExactlyTheLimitCrossesTheMesh(t *testing.T) {
	ingress := start(t, "ingress")
	edge := start(t, "edge", ingress)
	frames := slices.Repeat([]media.Frame{media.AppendFrame(nil, 1, make([]byte, media.MaxFrame))}, media.MaxGroup/media.MaxFrame)
	publish(t, ingress, []string{"big"}, func(_ lite.Subscribe, group transport.SendStream) { _ = group.WriteFrames(nil, frames, true) })
	if g := receive(t, watch(edge, "big", "video")); len(g.Frames) != len(frames) {
		t.Errorf("got %d frames of %d", len(g.Frames), len(frames))
	}
}
