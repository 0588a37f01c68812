package e2e

import (
	"bufio"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/meshtest"
	"github.com/hitless/hitless/internal/clients/synthetic"
	"github.com/hitless/hitless/internal/daemon/takefile"
)

// awaitSource waits until the viewer has a group from a source.
func (f *follower) awaitSource(name string) {
	f.t.Helper()
	meshtest.Eventually(f.t, func() error {
		if got := f.playsOn(1).Source; got != name {
			return fmt.Errorf("the viewer has source %s, want %s", got, name)
		}
		return nil
	})
}

// refuses runs a command that must fail with some text.
func (o *operated) refuses(text string, args ...string) {
	o.t.Helper()
	if out, err := o.Command(args...).CombinedOutput(); err == nil || !strings.Contains(string(out), text) {
		o.t.Errorf("hitless %.80q: %v, and no %q in:\n%s", args, err, text, out)
	}
}

// publishPair starts main at in1 and a dearer backup at in2, and returns their token.
func (o *operated) publishPair() (token string, main, backup *client.Publisher) {
	token = o.run("token", "--publish", "news", "--watch", "news")
	main, backup = o.publish("news/one", "main", 0, o.reach(token, "in1")), o.publish("news/one", "backup", 5, o.reach(token, "in2"))
	o.WaitRoutes("edge", "news/one", 2)
	return token, main, backup
}

func TestATakeNeedsAnOperatorAndOutlastsEveryRelay(t *testing.T) {
	o := operate(t, "", "edge,in1 edge,in2")
	token, _, _ := o.publishPair()
	viewer := o.follow("news/one", o.reach(token, "edge"))
	viewer.awaitSource("main")

	take := func(token string, args ...string) []string {
		return append([]string{"take", "--admin", o.Relay("edge").AdminAddr, "--token", token}, args...)
	}
	alice := o.run("token", "--operate", "news", "--subject", "alice")
	for _, other := range []string{"", token, o.run("token", "--operate", "sport")} {
		o.refuses("--operate", take(other, "news/one", "backup")...)
	}
	o.refuses("only backup, main", take(alice, "news/one", "bakup")...)
	o.refuses("no source of news/two", take(alice, "news/two", "backup")...)
	o.run(take(alice, "news/one", "backup")...)
	viewer.awaitSource("backup")
	o.awaitLog("in2", "Source backup was taken by alice (token ")

	viewer.playsOn(6) // the publishers have been told by then
	for _, r := range o.Relays() {
		r.Kill()
		o.check(os.RemoveAll(takefile.Path(o.dir.RelayDir(r.Name), r.Name))) // so that only the publishers have the take
	}
	o.StartAll()
	o.awaitText("edge", "/status", "Source backup was taken by alice")
	o.WaitRoutes("edge", "news/one", 2)
	viewer = o.follow("news/one", o.reach(token, "edge"))
	viewer.awaitSource("backup")
	o.run(take(alice, "news/one", "--auto")...)
	viewer.awaitSource("main")
}

func TestATakeOutlastsEveryProcessAndAnOldOrBadFile(t *testing.T) {
	o := operate(t, "", "edge,in1 edge,in2")
	token, main, backup := o.publishPair()
	o.follow("news/one", o.reach(token, "edge")).awaitSource("main")
	alice := o.run("token", "--operate", "news", "--subject", "alice")
	take := func(source string) (out []byte) {
		meshtest.Eventually(t, func() (err error) { // a source's first whole group may not have come
			out, err = o.Command("take", "--admin", o.Relay("edge").AdminAddr, "--token", alice, "news/one", source).CombinedOutput()
			return err
		})
		return out
	}
	file := func(relay string) string { return takefile.Path(o.dir.RelayDir(relay), relay) }
	awaitSaved := func(relay, source string) (data []byte) {
		meshtest.Eventually(t, func() error {
			if data, _ = os.ReadFile(file(relay)); !strings.Contains(string(data), source) {
				return fmt.Errorf("%s has saved %q", relay, data)
			}
			return nil
		})
		return data
	}
	take("main")
	old := awaitSaved("edge", "main")
	awaitSaved("in1", "main")
	o.check(os.Remove(file("in1")))
	o.check(os.Mkdir(file("in1"), 0o700)) // which not even root can replace
	if out := take("backup"); !strings.Contains(string(out), "saved at in1,") && !strings.Contains(string(out), "perhaps not saved") {
		t.Errorf("in1 can't save the take, and the command says:\n%s", out)
	}
	awaitSaved("in2", "backup")

	main.Abort()
	backup.Abort()
	for _, r := range o.Relays() {
		r.Kill()
	}
	o.check(os.WriteFile(file("edge"), old, 0o600))
	o.StartAll()
	o.publishPair()
	for _, r := range []string{"edge", "in1"} {
		o.awaitText(r, "/status", "Source backup was taken by alice")
	}
	o.follow("news/one", o.reach(token, "edge")).awaitSource("backup")
	awaitSaved("edge", "backup")
}

func TestOnlyAnOperatorMayWatchOneSource(t *testing.T) {
	o := operate(t, "", "edge,in1 edge,in2")
	token, _, _ := o.publishPair()
	watch := []string{"watch", "--lines", "--relay", "tls://" + o.Relay("edge").Addr, "--ca", o.dir.Path(auth.CAFile), "--source", "backup", "news/one", "--token"}
	o.refuses("--operate", append(watch, token)...)

	r, w, err := os.Pipe()
	o.check(err)
	defer r.Close()
	defer w.Close()
	cmd := o.Command(append(watch, o.run("token", "--operate", "news"))...)
	cmd.Stdout = w
	o.Exec("preview", cmd)
	o.check(r.SetReadDeadline(time.Now().Add(meshtest.Patience)))
	lines := bufio.NewScanner(r)
	for range 4 {
		if !lines.Scan() || !strings.Contains(lines.Text(), "source=backup") {
			t.Fatalf("the preview printed %q: %v", lines.Text(), lines.Err())
		}
	}
	o.awaitText("edge", "/metrics", `hitless_channel_viewers{channel="news/one",protocol="moq"} 0`)
}

func TestAViewerWhoWaitsForAChannelIsCounted(t *testing.T) {
	o := operate(t, "", "edge,in1 edge,in2")
	token, main, backup := o.publishPair()
	w, err := client.NewWatcher(client.WatcherConfig{Mesh: o.reach(token, "edge"), ListedOnly: true})
	o.check(err)
	defer w.Close()
	sub, err := w.Subscribe("news/one", synthetic.Track, client.SubscribeOptions{})
	o.check(err)
	for ctx, playing := meshtest.Context(t), true; playing; {
		event, err := sub.Next(ctx)
		o.check(err)
		_, playing = event.(*client.Group)
		main.Abort()
		backup.Abort()
	}
	for range 250 { // over two of the library's requests
		r, err := o.Relay("edge").Admin().Status(t.Context(), "", 1)
		if err != nil || len(r.Channels) != 1 || r.Channels[0].Viewers != 1 {
			t.Fatalf("%+v, %v", r.Channels, err)
		}
		time.Sleep(30 * time.Millisecond)
	}
}
