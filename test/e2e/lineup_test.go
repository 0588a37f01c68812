package e2e

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/meshtest"
	"github.com/hitless/hitless/internal/format/catalog"
)

// list puts a line-up of one entry in the mesh file, and waits until some relays have taken it.
func (o *operated) list(entry string, relays ...string) {
	o.t.Helper()
	text, err := os.ReadFile(o.file)
	o.check(err)
	rest, _, _ := strings.Cut(string(text), "channels:")
	o.check(os.WriteFile(o.file, []byte(rest+"channels:\n  - "+entry+"\n...\n"), 0o600))
	o.run("check")
	for _, relay := range relays {
		o.awaitText(relay, "/status", "is not connected at")
	}
}

func TestALineupRulesARunningMesh(t *testing.T) {
	o := operate(t, "", "lon,fra,edge far1,far2 edge,far1")
	token := o.run("token", "--publish", "news", "--watch", "news")
	o.list("{match: news, period: 500ms, sources: {main: [lon], backup: [fra]}, tracks: {video: video}}", "lon", "fra", "edge")

	// A publisher gives up over a wrong name, and says why.
	args := []string{"publish", "--synthetic", "--ca", o.dir.Path("ca.crt"), "--token", token, "--relay", "tls://" + o.Relay("lon").Addr, "--source"}
	misnamed := o.Hitless("misnamed", append(args, "mian", "news")...)
	if misnamed.Wait(meshtest.Context(t)) == nil || !strings.Contains(misnamed.Log(), "name it main or backup") {
		t.Errorf("a source with a wrong name said:\n%s", misnamed.Log())
	}
	// At a wrong relay it says why, and goes on to its others.
	misplaced := o.Hitless("misplaced", append(args, "backup", "news")...)
	meshtest.Eventually(t, func() error {
		if !strings.Contains(misplaced.Log(), "may use fra, and this is lon") {
			return errors.New("a source at a wrong relay said:\n" + misplaced.Log())
		}
		return nil
	})
	misplaced.Kill()
	main := o.publish("news", "main", 0, o.reach(token, "edge", "far1", "fra", "lon"))
	viewer := o.follow("news", o.reach(token, "edge"))
	viewer.playsOn(2)

	// Every relay misses the standby until it comes.
	o.awaitText("far2", "/metrics", "hitless_channels_missing_source 1")
	o.awaitText("far2", "/status", "Source backup is not connected at fra.")
	backup := o.publish("news", "backup", 1, o.reach(token, "fra"))
	o.awaitText("far2", "/metrics", "hitless_channels_missing_source 0")

	// A dead site at which no source may enter does not hold up the end.
	o.Relay("far1").Kill()
	o.Relay("far2").Kill()
	viewer.playsOn(10) // longer than relays take to call the mesh split
	o.check(backup.Close(meshtest.Context(t)))
	o.check(main.Close(meshtest.Context(t)))
	if _, err := viewer.awaitError(); !strings.Contains(fmt.Sprint(err), fmt.Sprint(client.Ended)) {
		t.Errorf("the viewer stopped with %v", err)
	}
}

func TestAListedSourceLooksBeyondACutOnlyForItsOwnRelays(t *testing.T) {
	o := operate(t, "", "near,gate gate,edge edge,far near,idle")
	token := o.run("token", "--publish", "news")
	o.list("{match: news, sources: {main: [near, far]}}", "near", "far")
	source := o.Hitless("main", "publish", "--synthetic", "--ca", o.dir.Path("ca.crt"), "--token", token, "--source", "main",
		"--relay", "tls://"+o.Relay("near").Addr, "--relay", "tls://"+o.Relay("far").Addr, "news")
	viewer := o.follow("news", o.reach(o.run("token", "--watch", "news"), "gate"))
	viewer.playsOn(1)
	o.Relay("idle").Kill()
	const search = "looking for one on another side"
	if viewer.playsOn(2); strings.Contains(source.Log(), search) {
		t.Errorf("the loss of a relay that it can't use set the source searching:\n%s", source.Log())
	}
	o.Relay("gate").Kill()
	o.Relay("edge").Kill() // it would serve what it had
	o.Restart("edge")
	o.awaitGroup("news", "edge")
	o.awaitGroup("news", "near")
}

func TestASourceInAnotherFormatIsRefusedAndItsCorrectionIsNot(t *testing.T) {
	o := operate(t, "", "a,b")
	token := o.run("token", "--publish", "news", "--watch", "news")
	o.list("{match: news, period: 500ms, sources: {main: [a, b]}, tracks: {video: h264}}", "a", "b")
	start := func(codec string, relays ...string) *client.Publisher {
		p := o.publish("news", "main", 0, o.reach(token, relays...))
		track, err := p.AddTrack(client.TrackConfig{Name: catalog.Track, State: true})
		o.check(err)
		o.check(errors.Join(track.Begin(1), track.Write(0, fmt.Appendf(nil, `{"video":{"renditions":{"video":{"codec":%q}}}}`, codec)), track.Finish()))
		return p
	}
	awaitRefusal := func(p *client.Publisher) {
		t.Helper()
		meshtest.Eventually(t, func() error {
			if err := p.Err(); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), `track video is in h265, but the line-up lists h264`) {
				return fmt.Errorf("the publisher's error is %w", err)
			}
			return nil
		})
	}
	awaitRefusal(start("hvc1.1.6.L93.90", "a"))
	corrected := start("avc1.64001f", "a")
	o.follow("news", o.reach(token, "b")).playsOn(3)
	o.check(corrected.Err())
	corrected.Abort()
	awaitRefusal(start("hvc1.1.6.L93.90", "a", "b"))
}
