package e2e

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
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
	list.Audio.Renditions["audio-deu"] = sound.Renditions["audio"]
	list.Audio.Renditions["audio-raw"] = catalog.Rendition{Codec: "opus"}
	publish(2)
	awaitOutput(t, watch, "has gained a track.*track=audio-deu")
	awaitOutput(t, m.Hitless("later", "watch", "--relay", url, "tv"), "(?s)leaving out.*track=audio-raw.*moov|moov.*leaving out.*track=audio-raw")
	awaitOutput(t, m.Hitless("lines", "watch", "--lines", "--relay", url, "tv"), "leaving out.*track=audio-deu")

	cues := m.Hitless("cues", "watch", "--relay", url, "--track", "video", "--track", catalog.CueTrack, "tv")
	if err := cues.Wait(meshtest.Context(t)); err == nil || !strings.Contains(cues.Log(), "add --lines") {
		t.Errorf("with cues it exited with %v, having written:\n%s", err, cues.Log())
	}
}

func TestWatchRecordsEveryLanguageAndPlayersStartWithTheMainOne(t *testing.T) {
	t.Parallel()
	s := newStudio(t)
	s.source("main", 0, testCard+encode+"-tune zerolatency -map 0 -map 1 -map 1 -ac:a:1 2 -metadata:s:a:0 language=eng -metadata:s:a:1 language=deu -t 7 "+toMP4)
	var movie bytes.Buffer
	cmd := s.Command("watch", "--relay", s.Relay("edge").URL(), "tv")
	cmd.Stdout = &movie
	if err := s.Exec("watch", cmd).Wait(meshtest.Context(t)); err != nil {
		t.Fatal(err)
	}
	if frames := ffmpegtest.Decode(t, movie.Bytes()); len(frames) != 3 || slices.Contains(frames, 0) {
		t.Errorf("its streams have %v frames, want a picture and two languages", frames)
	}
	// Among tracks that are all enabled, ffmpeg takes the one with the most channels.
	if _, log := ffmpegtest.Filter(t, movie.Bytes(), "-v info -i - -vn -f null -"); !regexp.MustCompile(`(?s)\(deu\).*Output.*\(eng\)`).MatchString(log) {
		t.Errorf("ffmpeg does not find German and choose English:\n%s", log)
	}
}
