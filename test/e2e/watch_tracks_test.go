package e2e

import (
	"errors"
	"strings"
	"testing"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/check/meshtest"
	"github.com/hitless/hitless/internal/format/catalog"
)

func TestWatchSaysWhichTracksItsMP4CannotHave(t *testing.T) {
	t.Parallel()
	section := func(track, args string) catalog.Section {
		r, err := catalog.Describe(ffmpegtest.Output(t, "-f lavfi -i "+args+" -t 0.1 -f mp4 -movflags empty_moov+default_base_moof -"))
		if err != nil {
			t.Fatal(err)
		}
		return catalog.Section{Renditions: map[string]catalog.Rendition{track: r}}
	}
	list, sound := catalog.Catalog{Video: section("video", "testsrc2=s=160x90 -c:v libx264")}, section("audio", "sine -c:a aac")
	m := meshtest.Start(t, "one")
	url := m.Relay("one").URL()
	p, err := client.NewPublisher(client.PublisherConfig{Mesh: client.Mesh{Relays: []string{url}}, Channel: "tv"})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Abort()
	track, err := p.AddTrack(client.TrackConfig{Name: catalog.Track, State: true})
	if err != nil {
		t.Fatal(err)
	}
	publish := func(seq uint64) {
		frame, err := list.Frame()
		if err := errors.Join(err, track.Begin(seq), track.Write(0, frame), track.Finish()); err != nil {
			t.Fatal(err)
		}
	}
	publish(0)
	watch := m.Hitless("watch", "watch", "--relay", url, "tv")
	awaitOutput(t, watch, "moov")
	list.Audio = sound
	publish(1)
	awaitOutput(t, watch, "has gained a track.*track=audio")

	cues := m.Hitless("cues", "watch", "--relay", url, "--track", "video", "--track", catalog.CueTrack, "tv")
	if err := cues.Wait(meshtest.Context(t)); err == nil || !strings.Contains(cues.Log(), "add --lines") {
		t.Errorf("with cues it exited with %v, having written:\n%s", err, cues.Log())
	}
}
