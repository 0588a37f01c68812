package e2e

import (
	"crypto/tls"
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/meshtest"
)

func TestTokensDecideWhoPublishesAndWatches(t *testing.T) {
	o := operate(t, "public: [free]", "a,b")
	source, viewer := o.run("token", "--publish", "/"), o.run("token", "--watch", "news")
	for _, channel := range []string{"news/one", "newsroom", "free/tv"} {
		o.publish(channel, "main", 5, o.reach(source, "a"))
		o.WaitRoutes("b", channel, 1)
	}
	allowed := []*follower{o.follow("news/one", o.reach(viewer, "b")), o.follow("free/tv", o.reach("", "b"))}

	foreign := auth.Mesh(t.TempDir())
	o.check(foreign.Init())
	otherMesh := o.run("token", "--key", foreign.Path(auth.SigningKeyFile), "--watch", "/")
	for name, f := range map[string]*follower{
		"no token":             o.follow("news/one", o.reach("", "b")),
		"a longer name":        o.follow("newsroom", o.reach(viewer, "b")),
		"a source's token":     o.follow("news/one", o.reach(source, "b")),
		"another mesh's token": o.follow("news/one", o.reach(otherMesh, "b")),
	} {
		if groups, err := f.awaitError(); groups > 0 || !errors.Is(err, client.ErrRefused) {
			t.Errorf("a viewer with %s got %d groups, and %v", name, groups, err)
		}
	}
	for channel, token := range map[string]string{"news/one": viewer, "free/tv": ""} {
		p := o.publish(channel, "intruder", 0, o.reach(token, "b"))
		select {
		case <-p.Done():
		case <-meshtest.Context(t).Done():
		}
		if !errors.Is(p.Err(), client.ErrRefused) {
			t.Errorf("a viewer who publishes %s got %v", channel, p.Err())
		}
		o.WaitRoutes("b", channel, 1)
	}
	brief := o.follow("news/one", o.reach(o.run("token", "--watch", "news", "--expires", "3s"), "b"))
	if _, err := brief.awaitError(); !errors.Is(err, client.ErrRefused) {
		t.Errorf("when its token expired, a viewer got %v", err)
	}

	for _, f := range allowed {
		if g := f.playsOn(2); g.Source != "main" {
			t.Errorf("playing from %s", g.Source)
		}
	}
	for _, r := range o.Relays() {
		for _, token := range []string{source, viewer, otherMesh} {
			if signature := token[strings.LastIndex(token, ".")+1:]; strings.Contains(r.Log(), signature[:20]) {
				t.Errorf("%s logged a token", r.Name)
			}
		}
	}
}

func TestOnlyTheMeshsRelaysLink(t *testing.T) {
	o := operate(t, "", "a,b")
	foreign := auth.Mesh(t.TempDir())
	o.check(foreign.Init())
	o.check(foreign.IssueRelay("stranger", nil))
	// The stranger trusts this mesh too, so that only a's check can keep it out.
	ours, err := os.ReadFile(o.dir.Path(auth.CAFile))
	o.check(err)
	theirs, err := os.ReadFile(foreign.Path(auth.CAFile))
	o.check(err)
	o.check(os.WriteFile(foreign.RelayDir("stranger")+"/"+auth.CAFile, append(ours, theirs...), 0o600))

	// "first" has one of this mesh's certificates, and is no longer in its file.
	for name, dir := range map[string]auth.Mesh{"stranger": foreign, "first": o.dir} {
		r, err := o.Add(name)
		o.check(err)
		r.Args = []string{"relay", "--name", name, "--credentials", dir.RelayDir(name), "--listen", r.Addr, "--admin", r.AdminAddr, "--peer", o.Relay("a").Addr}
		o.check(r.Start())
		o.awaitText(name, "/status", "bad certificate")
	}
	o.awaitLog("a", "not valid in this mesh")
	o.awaitText("a", "/metrics", `hitless_relays{state="up"} 2`)
}

func TestCredentialsReloadWithoutDroppingAnyone(t *testing.T) {
	o := operate(t, "", "a,b")
	old := o.run("token", "--publish", "news", "--watch", "news")
	o.publish("news", "main", 0, o.reach(old, "a"))
	o.WaitRoutes("b", "news", 1)
	mesh, handshakes := o.reach(old, "b"), make(chan string, 100)
	mesh.TLS.VerifyConnection = func(cs tls.ConnectionState) error {
		handshakes <- cs.PeerCertificates[0].SerialNumber.String()
		return nil
	}
	viewer := o.follow("news", mesh)
	viewer.playsOn(2)
	before := <-handshakes

	good, err := os.ReadFile(o.file)
	o.check(err)
	o.check(os.WriteFile(o.file, append(good, "typo: 1\n"...), 0o600))
	o.Relay("b").Signal(syscall.SIGHUP)
	o.awaitText("b", "/metrics", "hitless_reload_failed 1")
	o.awaitLog("b", "typo: unknown key")

	o.check(os.WriteFile(o.file, good, 0o600))
	o.run("certs", "--all", "--new-token-key")
	o.awaitText("b", "/metrics", "hitless_reload_failed 0")
	fresh := o.run("token", "--watch", "news")
	meshtest.Eventually(t, func() error {
		conn, err := tls.Dial("tcp", o.Relay("b").Addr, o.reach("").TLS)
		if err != nil {
			return err
		}
		defer conn.Close()
		if conn.ConnectionState().PeerCertificates[0].SerialNumber.String() == before {
			return errors.New("b still shows the old certificate")
		}
		return nil
	})
	viewer.playsOn(2)
	if len(handshakes) > 0 {
		t.Error("the viewer had to connect again")
	}

	o.follow("news", o.reach(fresh, "b")).playsOn(1)
	o.follow("news", o.reach(old, "b")).playsOn(1)
}
