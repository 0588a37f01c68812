package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/meshtest"
)

func TestAQUICViewerResumesInTimeWhenARelayCrashesAfterARenewal(t *testing.T) {
	t.Parallel()
	crashAfter(t, "hitless certs --all")
}

func TestAQUICViewerResumesInTimeWhenARelayCrashesAfterItsKeyWasReplaced(t *testing.T) {
	t.Parallel()
	crashAfter(t, "rm relays/a/relay.key && hitless certs")
}

func crashAfter(t *testing.T, commands string) {
	o := operateAlone(t, "", "a,b")
	token := o.run("token", "--publish", "news", "--watch", "news")
	o.publish("news", "main", 0, o.reach(token, "b"))
	mesh := o.reach(token)
	mesh.Relays = []string{"moql://" + o.Relay("a").Addr}
	viewer, ctx := watchVideo(t, mesh, "news"), meshtest.Context(t)
	awaitGroupFrom := func(from time.Time) {
		for {
			event, err := viewer.Next(ctx)
			o.check(err)
			if g, ok := event.(*client.Group); ok && g.Frames[len(g.Frames)-1].Timestamp > from.UnixMicro() {
				return
			}
		}
	}
	awaitGroupFrom(time.Now().Add(time.Second))
	o.shell(commands)
	o.hangUp("a")
	o.awaitLog("a", "msg=reloaded")

	o.Restart("a")
	back := time.Now()
	awaitGroupFrom(back)
	// A stateless reset has it back within a group or two. Without one it waits out 3 s of silence.
	if took := time.Since(back); took > 2*time.Second {
		t.Errorf("playback resumed %v after the relay was back", took.Round(time.Millisecond))
	}
}

func TestAChannelEndsOnceItsLostSourceHasBeenReplacedInTheLineup(t *testing.T) {
	t.Parallel()
	o := operateAlone(t, "", "lon,fra,edge")
	token := o.run("token", "--publish", "news", "--watch", "news")
	o.list("{match: news, period: 500ms, sources: {main: [lon], backup: [fra]}}", "lon", "fra", "edge")
	main, backup := o.publish("news", "main", 0, o.reach(token, "lon")), o.publish("news", "backup", 100, o.reach(token, "fra"))
	o.WaitRoutes("edge", "news", 2)
	backup.Abort()
	o.list("{match: news, period: 500ms, sources: {main: [lon], spare: [fra]}}")
	o.hangUp("fra")
	o.awaitText("edge", "/status", "Source spare is not connected")
	spare := o.publish("news", "spare", 100, o.reach(token, "fra"))
	o.awaitText("edge", "/metrics", "hitless_channels_missing_source 0")
	viewer := o.follow("news", o.reach(token, "edge"))
	viewer.playsOn(2)

	o.check(spare.Close(meshtest.Context(t)))
	o.check(main.Close(meshtest.Context(t)))
	if _, err := viewer.awaitError(); !strings.Contains(fmt.Sprint(err), fmt.Sprint(client.Ended)) {
		t.Errorf("every listed source finished, but the viewer %v", err)
	}
}

func TestARelayWhosePeersOnlyDialWaitsForThemBeforeItIsReady(t *testing.T) {
	t.Parallel()
	o := operateAlone(t, "", "a,van")
	file, err := os.ReadFile(o.file)
	o.check(err)
	o.rewrite(strings.Replace(string(file), fmt.Sprintf("address: %q, ", o.Relay("van").Addr), "", 1))
	o.Relay("van").Kill()
	o.check(o.Relay("a").Start())
	o.awaitText("a", "/metrics", "hitless_ready")
	started := time.Now()
	o.check(o.Relay("a").WaitReady(meshtest.Context(t)))
	if took := time.Since(started); took < time.Second {
		t.Errorf("ready with no link after only %v", took.Round(time.Millisecond))
	}
}
