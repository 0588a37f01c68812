package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/meshtest"
)

func TestARevokedSourceLeavesTheAir(t *testing.T) {
	o := operate(t, "revoked-tokens: []", "a,b")
	stolen, good := o.run("token", "--publish", "news", "--subject", "van"), o.run("token", "--publish", "news", "--watch", "news")
	intruder := o.publish("news", "intruder", 0, o.reach(stolen, "a"))
	o.publish("news", "main", 10, o.reach(good, "a"))
	o.WaitRoutes("b", "news", 2)
	viewer := o.follow("news", o.reach(good, "b"))
	viewer.playsOn(1)

	// The operator has only the log to go by.
	o.awaitLog("a", "subject=van")
	before, _, _ := strings.Cut(o.Relay("a").Log(), " subject=van")
	id := before[strings.LastIndex(before, "token=")+len("token="):]
	file, err := os.ReadFile(o.file)
	o.check(err)
	o.check(os.WriteFile(o.file, []byte(strings.Replace(string(file), "revoked-tokens: []", "revoked-tokens: ["+id+"]", 1)), 0o600))

	select {
	case <-intruder.Done():
	case <-meshtest.Context(t).Done():
	}
	if !errors.Is(intruder.Err(), client.ErrRefused) {
		t.Fatalf("the revoked source got %v", intruder.Err())
	}
	o.WaitRoutes("b", "news", 1)
	if g := viewer.playsOn(3); g.Source != "main" {
		t.Errorf("playing from %s", g.Source)
	}
}

func TestADrainingRelayStillRevokes(t *testing.T) {
	o := operate(t, "revoked-tokens: [], drain-timeout: 5m", "a,b")
	token := o.run("token", "--publish", "news")
	source := o.publish("news", "main", 0, o.reach(token, "a")) // it has nowhere to go, and so holds the drain open
	o.WaitRoutes("b", "news", 1)
	o.Relay("a").Signal(syscall.SIGTERM)
	o.awaitLog("a", "draining")
	file, err := os.ReadFile(o.file)
	o.check(err)
	o.rewrite(strings.Replace(string(file), "revoked-tokens: []", "revoked-tokens: ["+token+"]", 1))
	o.awaitLog("a", "timed_out=false")
	o.WaitRoutes("b", "news", 0)
	source.Abort()
}

func TestAFileThatMayBeCutShortStillRevokesAndLiftsNothing(t *testing.T) {
	o := operate(t, "", "a,b")
	file, err := os.ReadFile(o.file)
	o.check(err)
	_, rest, _ := strings.Cut(string(file), "\n")
	tokens := []string{o.run("token", "--publish", "news"), o.run("token", "--publish", "news")}
	// The second edit drops the revocation that ended the file.
	for _, token := range tokens {
		source := o.publish("news", "main", 0, o.reach(token, "a"))
		o.WaitRoutes("b", "news", 1)
		o.rewrite(rest + "defaults:\n  revoked-tokens:\n    - " + token + "\n")
		awaitRevoked(t, source)
		o.WaitRoutes("b", "news", 0)
	}
	o.awaitText("a", "/status", "may have been cut short")
	awaitRevoked(t, o.publish("news", "main", 0, o.reach(tokens[0], "a")))
}

func TestAFileThatMayBeCutShortLiftsNothingThatARefusedOneRevoked(t *testing.T) {
	o := operate(t, "", "a,b")
	file, err := os.ReadFile(o.file)
	o.check(err)
	_, rest, _ := strings.Cut(string(file), "\n")
	half, _, _ := strings.Cut(rest, "  b: ")
	token := o.run("token", "--publish", "news")
	o.rewrite("defaults: {revoked-tokens: [" + token + "]}\n" + half)
	o.awaitText("a", "/status", "ends without the relay b")
	o.rewrite(rest)
	o.awaitText("a", "/status", "ends without a token that is revoked")
	awaitRevoked(t, o.publish("news", "main", 0, o.reach(token, "a")))
}

func awaitRevoked(t *testing.T, source *client.Publisher) {
	t.Helper()
	select {
	case <-source.Done():
	case <-meshtest.Context(t).Done():
	}
	if !errors.Is(source.Err(), client.ErrRefused) {
		t.Fatalf("the revoked source got %v", source.Err())
	}
}

func TestAPublicCertificateKeepsThoseWhoTrustTheMesh(t *testing.T) {
	web := auth.Mesh(t.TempDir())
	if err := errors.Join(web.Init(), web.IssueRelay("www", nil)); err != nil {
		t.Fatal(err)
	}
	dir := web.RelayDir("www")
	o := operate(t, "public-cert: "+filepath.Join(dir, auth.CertFile)+", public-key: "+filepath.Join(dir, auth.KeyFile), "a,b")
	token := o.run("token", "--publish", "news", "--watch", "news")
	o.publish("news", "main", 0, o.reach(token, "a"))
	for _, scheme := range []string{"tls", "wss", "moql", "https"} {
		for _, authority := range []auth.Mesh{o.dir, web} {
			mesh := o.reach(token, "a")
			mesh.Relays = []string{scheme + "://" + o.Relay("a").Addr}
			roots, err := auth.LoadRoots(authority.Path(auth.CAFile))
			o.check(err)
			mesh.TLS.RootCAs = roots
			o.follow("news", mesh).playsOn(1)
		}
	}
}
