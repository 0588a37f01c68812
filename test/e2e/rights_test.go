package e2e

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	srt "github.com/datarhei/gosrt"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/meshtest"
	"github.com/hitless/hitless/internal/format/lite"
)

func (o *operated) edit(from, to string) {
	file, err := os.ReadFile(o.file)
	o.check(err)
	o.rewrite(strings.TrimSuffix(strings.ReplaceAll(string(file), from, to), "...\n") + "...\n")
}

func TestAChannelThatStopsBeingPublicClosesOnlyItsViewersWithNoToken(t *testing.T) {
	o := operate(t, "public: [news, sport]", "a,b")
	source := o.run("token", "--publish", "/")
	o.publish("news", "main", 0, o.reach(source, "a"))
	o.publish("sport", "main", 0, o.reach(source, "a"))
	stranger, subscriber := o.follow("news", o.reach("", "b")), o.follow("news", o.reach(o.run("token", "--watch", "news"), "b"))
	misled, fan := o.follow("news", o.reach(o.run("token", "--watch", "film"), "b")), o.follow("sport", o.reach("", "b"))
	stranger.playsOn(1)
	misled.playsOn(1)
	o.edit("[news, sport]", "[sport]")
	for _, f := range []*follower{stranger, misled} {
		if _, err := f.awaitError(); !errors.Is(err, client.ErrRefused) {
			t.Errorf("a viewer with no right to the channel: %v", err)
		}
	}
	subscriber.playsOn(3)
	fan.playsOn(3)
}

func TestASourceLeavesARelayThatJoinsAPool(t *testing.T) {
	o := operate(t, "public: [news]", "a,b a,edge-1")
	source := o.publish("news", "main", 0, o.reach(o.run("token", "--publish", "news"), "edge-1", "a"))
	o.WaitRoutes("b", "news", 1)
	edge := o.Relay("edge-1")
	file, err := os.ReadFile(o.file)
	o.check(err)
	text := strings.Replace(string(file), fmt.Sprintf("edge-1: {address: %q, ", edge.Addr), "edge-*: {", 1)
	o.rewrite(strings.Replace(text, "a,edge-1", "a,edge-*", 1) + "...\n")
	meshtest.Eventually(t, func() error {
		if at := source.Relay(); !strings.Contains(at, o.Relay("a").Addr) {
			return fmt.Errorf("the source is at %q", at)
		}
		return nil
	})
	o.follow("news", o.reach("", "b")).playsOn(3)

	// The public prefix lets it in as a viewer, which must not hide the reason.
	late := o.publish("news", "backup", 0, o.reach(o.run("token", "--publish", "news"), "edge-1"))
	if <-late.Done(); !strings.Contains(late.Err().Error(), "pool") {
		t.Errorf("a source at the pool's edge is told: %v", late.Err())
	}
}

// issue returns a token, and the id by which it is revoked.
func (o *operated) issue(args ...string) (token, id string) {
	cmd := o.Command(append([]string{"token", "--config", o.file}, args...)...)
	out, err := cmd.CombinedOutput()
	o.check(err)
	return regexp.MustCompile(`(eyJ|hlk0)\S+`).FindString(string(out)), regexp.MustCompile(`id (\S+)`).FindStringSubmatch(string(out))[1]
}

func TestASourceOutlivesItsTokenOnceItHasAnother(t *testing.T) {
	o := operate(t, "public: [news], revoked-tokens: []", "a,b")
	old, oldID := o.issue("--publish", "news")
	wide, wideID := o.issue("--publish", "/")
	source, narrowed := o.publish("news", "main", 0, o.reach(old, "a")), o.publish("news/two", "main", 0, o.reach(wide, "b"))
	viewer := o.follow("news", o.reach("", "b"))
	viewer.playsOn(1)
	o.WaitRoutes("b", "news/two", 1)
	fresh, freshID := o.issue("--publish", "news")
	source.SetToken(fresh)
	narrowed.SetToken(fresh)
	o.awaitLog("a", "renewed its token")
	o.edit("revoked-tokens: []", "revoked-tokens: ["+oldID+", "+wideID+"]")

	// A session must not keep a revoked token's wider rights, so that one dials again.
	o.awaitLog("b", "closing a session")
	o.follow("news/two", o.reach("", "b")).playsOn(3)
	if viewer.playsOn(3); strings.Contains(o.Relay("a").Log(), "closing a session") {
		t.Errorf("the source was cut off:\n%s", o.Relay("a").Log())
	}

	o.edit(wideID+"]}", wideID+", "+freshID+"]}")
	awaitRevoked(t, source)
}

func TestANewTokenThatRelaysRefuseDoesNotReplaceAGoodOne(t *testing.T) {
	o := operate(t, "public: [news]", "a,b,c")
	good := o.run("token", "--publish", "news")
	source, viewer := o.publish("news", "main", 0, o.reach(good, "a", "b")), o.follow("news", o.reach("", "c"))
	viewer.playsOn(1)
	source.SetToken(good[:len(good)-9])
	viewer.through(o.Relay("a").Kill)
	o.check(source.Err())
}

func TestAnIngestTakesUpAKeysNewTokenWithoutCuttingOffItsEncoder(t *testing.T) {
	o := operate(t, "revoked-tokens: []", "in,edge")
	keys := o.dir.Path("keys.yaml")
	key, oldID := o.issue("--publish", "news/one", "--source", "main", "--stream-key", keys)
	d := o.openDoor("--keys", keys, "--input-timeout", "0")
	encoder, err := call(t, d.addr, key, "")
	o.check(err)
	o.WaitRoutes("edge", "news/one", 1)

	text, err := os.ReadFile(keys)
	o.check(err)
	fresh, freshID := o.issue("--publish", "news/one")
	o.check(os.WriteFile(keys, regexp.MustCompile(`eyJ\S+`).ReplaceAll(text, []byte(fresh)), 0o600))
	o.awaitLog("in", freshID)
	o.edit("revoked-tokens: []", "revoked-tokens: ["+oldID+"]")
	o.awaitLog("in", "reloaded")
	if d.awaitMetric(`hitless_ingest_feeds 1`); errors.Is(encoder.CloseReason(), srt.ErrPeerShutdown) || strings.Contains(o.Relay("in").Log(), "closing a session") {
		t.Errorf("the encoder was cut off:\n%s", d.Log())
	}
}

func TestTheRunbookRetiresAChannelWhoseEncoderIsConnected(t *testing.T) {
	o := operate(t, "", "in,edge")
	keys := o.dir.Path("keys.yaml")
	key, _ := o.issue("--publish", "news/one", "--source", "main", "--stream-key", keys)
	d := o.openDoor("--keys", keys, "--input-timeout", "0")
	encoder, err := call(t, d.addr, key, "")
	o.check(err)
	o.WaitRoutes("edge", "news/one", 1)

	text, err := os.ReadFile(keys)
	o.check(err)
	o.check(os.WriteFile(keys, append(text, "  finish: true\n"...), 0o600))
	o.check(encoder.Close())
	o.awaitText("edge", "/metrics", "\nhitless_channels 0\n")
}

func TestARelayTellsOfASourcesTokenThatIsNearItsEnd(t *testing.T) {
	o := operate(t, "", "a,b")
	soon, id := o.issue("--publish", "news", "--subject", "main", "--expires", "24s")
	lasting, lastingID := o.issue("--publish", "news")
	o.publish("news", "main", 0, o.reach(soon, "a"))
	o.publish("news", "backup", 0, o.reach(lasting, "a"))
	o.awaitText("a", "/metrics", fmt.Sprintf(`hitless_token_expiry_timestamp_seconds{subject="main",token=%q}`, id))
	if metrics, _ := o.Relay("a").Admin().Get(t.Context(), "/metrics"); strings.Contains(string(metrics), lastingID) {
		t.Error("a token with a year to go is said to be near its end")
	}
}

func TestATokenInANamesPlaceIsNeverLoggedOrShown(t *testing.T) {
	o := operate(t, "", "a,b")
	token := o.run("token", "--publish", "/", "--watch", "/")
	signature := token[strings.LastIndex(token, "."):]
	for _, command := range []string{"publish --synthetic", "watch", "record --to kept", "publish --synthetic news --source"} {
		cmd := o.Command(append(strings.Fields(command), token, "--relay", "tls://"+o.Relay("a").Addr, "--token", token)...)
		if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != 2 || strings.Contains(string(out), signature) {
			t.Errorf("hitless %s exits with %d, and says %s", command, cmd.ProcessState.ExitCode(), out)
		}
	}
	o.stockSource("tls", "a", "/?jwt="+token, 1000, token)
	o.awaitLog("a", "the channel's path holds a token")
	o.open("tls", "a", "/?jwt="+token+"&source=eyJhbGciOiJIUzI1NiJ9.eyJwdXQiOiIifQ"+signature, lite.RolePublisher)
	o.awaitLog("a", "source= holds a token")
	o.open("tls", "a", "/?jwt="+token+"&source=slate", lite.RolePublisher)
	o.awaitLog("a", "kept for a channel's slate")
	if strings.Contains(o.Relay("a").Log(), signature) {
		t.Errorf("the relay has logged the token:\n%s", o.Relay("a").Log())
	}
}
