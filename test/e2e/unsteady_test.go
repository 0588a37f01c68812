package e2e

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/meshtest"
)

var unsteadySeed = flag.Uint64("unsteady", 0, "the seed for TestAPairStaysOnTheAirThroughAnUnsteadyFeed")

func TestAPairStaysOnTheAirThroughAnUnsteadyFeed(t *testing.T) {
	if *unsteadySeed == 0 {
		t.Skip("it takes two minutes, so it needs -unsteady SEED; test/feeds has its twins in virtual time")
	}
	const perGroup = 30
	o := operate(t, "", "main,a backup,a main,backup")
	token := o.run("token", "--publish", "news", "--watch", "news")
	feed, doors, starts := &playout{o: o, receivers: map[string]io.Writer{}}, map[string]door{}, 0
	connect := func(source string) {
		conn, err := call(t, doors[source].addr, "publish:news/one:"+source+":"+token, "")
		o.check(err)
		feed.with(func() { feed.receivers[source] = conn })
	}
	startIngest := func(source string) {
		starts++
		doors[source] = openDoor(t, o.Mesh, fmt.Sprint("ingest", starts), "--group", "1s", "--ca", o.dir.Path(auth.CAFile), "--relay", "tls://"+o.Relay(source).Addr)
		connect(source)
	}
	startIngest("main")
	startIngest("backup")
	feed.restart("-output_ts_offset 5000")

	video, reached, source := watchVideo(t, o.reach(token, "a"), "news/one"), map[string]int{}, ""
	_, err := video.Next(meshtest.Context(t))
	o.check(err)
	segments := o.followSegments("/hls/news/one/", token)
	// play takes some groups, and fails unless each viewer gets new pictures and skips no more than so many groups' worth.
	play := func(after string, groups, mayLose int) {
		lost := map[string]int{}
		note := func(viewer string, mp4 []byte) {
			last := feed.lastPicture(mp4)
			first := last + 1 - bytes.Count(mp4, []byte("\x00\x00\x00\x10mfhd")) // each picture has a fragment
			if before := reached[viewer]; before > 0 {
				if lost[viewer] += first - 1 - before; first <= before || lost[viewer] > mayLose*perGroup {
					t.Fatalf("after %s, the %s viewer's picture %d was followed by %d", after, viewer, before, first)
				}
			}
			reached[viewer] = last
		}
		for groups > 0 {
			event, err := video.Next(meshtest.Context(t))
			o.check(err) // as it is after Renumbered
			if g, ok := event.(*client.Group); ok {
				var mp4 []byte
				for _, frame := range g.Frames {
					mp4 = append(mp4, frame.Payload...)
				}
				note("library", mp4)
				groups, source = groups-1, g.Source
			}
			for _, segment := range segments() {
				note("HLS", segment)
			}
		}
		t.Logf("%s cost these pictures: %v", after, lost)
	}
	play("the start", 5, 0)
	restartIngest := func(source string) {
		doors[source].Kill()
		play("the death of "+source, 2, 0)
		startIngest(source)
		play("the return of "+source, 5, 0)
	}
	events := []func(){
		func() {
			feed.ffmpeg.Kill()
			connect("main")
			connect("backup")
			feed.restart("")
			play("a restart", 7, 1)
		},
		func() { feed.splice(time.Hour); play("a splice forwards", 4, 0) },
		func() { feed.splice(-8 * time.Second); play("a splice back", 4, 0) },
		func() {
			feed.restart("-force_key_frames 7.4,11.9")
			play("a restart on the same connections", 5, 1)
			play("both ends of a break", 9, 0)
		},
		func() { restartIngest("main") },
		func() { restartIngest("backup") },
	}
	for _, i := range rand.New(rand.NewPCG(*unsteadySeed, 0)).Perm(len(events)) {
		events[i]()
		restartIngest(source)
	}
	if behind := reached["library"] - reached["HLS"]; behind > 3*perGroup {
		t.Errorf("HLS has stopped, %d pictures ago", behind)
	}
}

// followSegments returns a function that fetches the new segments of a channel's picture from relay a.
func (o *operated) followSegments(folder, token string) func() [][]byte {
	browser, seen := o.httpClient(false), map[string]bool{}
	get := func(name string) string {
		text, err := o.getPublic(browser, folder+name)
		o.check(err)
		return text
	}
	links := regexp.MustCompile(`(?m)^[^#\n].*`)
	list := links.FindString(get("index.m3u8?jwt=" + token))
	return func() (segments [][]byte) {
		playlist := get(list)
		for _, name := range links.FindAllString(regexp.MustCompile(`#EXT-X-GAP\n(#.*\n)*.*`).ReplaceAllString(playlist, ""), -1) {
			if !seen[name] {
				seen[name], segments = true, append(segments, []byte(get(name)))
			}
		}
		if strings.Contains(playlist, "#EXT-X-ENDLIST") {
			o.t.Fatalf("the playlist has ended:\n%s", playlist)
		}
		return segments
	}
}
