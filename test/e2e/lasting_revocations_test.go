package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/meshtest"
)

// access returns the status with which a relay or a recorder answers a token.
func (o *operated) access(address, token string) (int, error) {
	viewer := &http.Client{Transport: &http.Transport{TLSClientConfig: o.reach("").TLS, DisableKeepAlives: true}}
	answer, err := viewer.Get("https://" + address + "/hls/news/access?jwt=" + token)
	if err != nil {
		return 0, err
	}
	return answer.StatusCode, answer.Body.Close()
}

func (o *operated) awaitAccess(address, token string, want int) {
	o.t.Helper()
	meshtest.Eventually(o.t, func() error {
		got, err := o.access(address, token)
		if err == nil && got != want {
			err = fmt.Errorf("%s answers the token with %d, want %d", address, got, want)
		}
		return err
	})
}

// wantRefused fails if the first answer lets the token in.
func (o *operated) wantRefused(when, address, token string) {
	o.t.Helper()
	var got int
	meshtest.Eventually(o.t, func() (err error) {
		got, err = o.access(address, token)
		return err
	})
	if got != http.StatusUnauthorized {
		o.t.Errorf("%s, the revoked token gets %d", when, got)
	}
}

func (o *operated) awaitFile(path string) {
	o.t.Helper()
	meshtest.Eventually(o.t, func() error {
		_, err := os.Stat(path)
		return err
	})
}

func TestARevocationOutlastsTheOnlyRelayThatListedIt(t *testing.T) {
	o, stolen, _ := revokeAtOneOfTwo(t)
	o.Restart("a")
	o.Restart("b")
	b := o.Relay("b")
	o.awaitAccess(b.Addr, stolen, http.StatusUnauthorized)
	meshtest.Eventually(t, func() error {
		if saved, err := os.ReadFile(filepath.Join(o.dir.RelayDir("b"), "revocations-b.json")); strings.Count(string(saved), ":1") < 3001 {
			return fmt.Errorf("b has not saved them all: %w", err)
		}
		return nil
	})
	o.Relay("a").Kill()
	o.awaitText("b", "/metrics", "hitless_differing_mesh_files 0")
	o.wantRefused("once that relay is out of reach", b.Addr, stolen)
	b.Kill()
	o.Restart("b")
	o.wantRefused("after a restart, alone and with an old mesh file", b.Addr, stolen)
}

func TestAnOldOrHalfFileAtAStartLiftsNoRevocation(t *testing.T) {
	o := operate(t, "revoked-tokens: []", "a,b")
	stolen, a := o.run("token", "--watch", "news"), o.Relay("a")
	file, err := os.ReadFile(o.file)
	o.check(err)
	o.Relay("b").Kill()
	o.rewrite(strings.Replace(string(file), "revoked-tokens: []", "revoked-tokens: ["+stolen+"]", 1))
	o.awaitFile(filepath.Join(o.dir.RelayDir("a"), "revocations-a.json"))

	a.Kill()
	o.rewrite(string(file))
	o.Restart("a")
	o.wantRefused("after a start with a file that may be cut short", a.Addr, stolen)

	a.Kill()
	o.rewrite(string(file) + "...\n")
	o.check(os.Chtimes(o.file, time.Time{}, time.Now().Add(-time.Hour)))
	o.Restart("a")
	o.wantRefused("after a start with an older file", a.Addr, stolen)

	o.rewrite(string(file) + "# today's\n...\n")
	o.awaitAccess(a.Addr, stolen, http.StatusNoContent)
}

func TestARevocationAppliesThoughTheCredentialsDoNotLoad(t *testing.T) {
	o, stolen, file := revokeAtOneOfTwo(t)
	o.rewrite(string(file))
	o.Restart("a")
	o.Restart("b")
	o.rewrite(strings.Replace(string(file), "revoked-tokens: []", "public-cert: late.crt, public-key: late.key, revoked-tokens: ["+stolen+"]", 1))
	o.awaitAccess(o.Relay("a").Addr, stolen, http.StatusUnauthorized)
	o.awaitAccess(o.Relay("b").Addr, stolen, http.StatusUnauthorized)
}

func TestARevokedRelayIsShutOutThoughItHasAnEntryAndAPeerHasAnOldFile(t *testing.T) {
	o := operate(t, "revoked-relays: []", "a,b b,x")
	short := o.run("token", "--watch", "news", "--expires", "10m", "--hls-session", "1h")
	answer, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: o.reach("").TLS}}).Get("https://" + o.Relay("x").Addr + "/hls/news/access?jwt=" + short)
	o.check(err)
	answer.Body.Close()
	session := answer.Header.Get("Hitless-Session")
	o.awaitAccess(o.Relay("b").Addr, session, http.StatusNoContent)

	file, err := os.ReadFile(o.file)
	o.check(err)
	today, a := o.dir.Path("today.yaml"), o.Relay("a")
	o.check(os.WriteFile(today, []byte(strings.Replace(string(file), "revoked-relays: []", "revoked-relays: [x]", 1)), 0o600))
	a.Kill()
	a.Args[slices.Index(a.Args, o.file)] = today
	o.Restart("a")
	o.awaitText("b", "/metrics", `hitless_link_up{peer="x"} 0`)
	o.awaitAccess(a.Addr, session, http.StatusUnauthorized)
	o.awaitAccess(o.Relay("b").Addr, session, http.StatusUnauthorized)
}

func TestARecorderRefusesWhatOnlyTheRelaysKnowToBeRevoked(t *testing.T) {
	o, stolen, _ := revokeAtOneOfTwo(t)
	o.Restart("a")
	good, address := o.run("token", "--watch", "news"), freeAddress(t)
	args := []string{
		"record", "--relay", "tls://" + o.Relay("a").Addr, "--ca", o.dir.Path(auth.CAFile), "--token", good, "--to", t.TempDir(),
		"--listen", address, "--config", o.dir.Path("restored.yaml"), "--name", "b", "news",
	}
	recorder := o.Hitless("recorder", args...)
	o.awaitAccess(address, stolen, http.StatusUnauthorized)
	o.awaitAccess(address, good, http.StatusNoContent)

	stranger, err := http.NewRequest(http.MethodGet, "https://"+o.Relay("a").Addr+"/revocations", nil)
	o.check(err)
	stranger.Header.Set("Authorization", "Bearer "+good)
	answer, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: o.reach("").TLS}}).Do(stranger)
	o.check(err)
	if answer.Body.Close(); answer.StatusCode != http.StatusUnauthorized {
		t.Errorf("a viewer who asks for the revocations gets %s", answer.Status)
	}

	o.awaitFile(filepath.Join(o.dir.RelayDir("b"), "revocations-b.recorder.json"))
	o.Relay("a").Kill()
	recorder.Kill()
	o.Hitless("recorder-again", args...)
	o.wantRefused("after a restart with no relay in reach", address, stolen)
}

func TestARecorderFollowsItsFilesAsARelayDoes(t *testing.T) {
	o := operate(t, "", "a,b")
	first, second, address := o.run("token", "--watch", "news"), o.run("token", "--watch", "news"), freeAddress(t)
	file, err := os.ReadFile(o.file)
	o.check(err)
	_, half, _ := strings.Cut(string(file), "\n")
	half += "defaults:\n  egress: 1Gbit/s\n"
	own := o.dir.Path("recorder.yaml")
	write := func(text string) { o.check(os.WriteFile(own, []byte(text), 0o600)) }
	write(half + "  revoked-tokens: [" + first + "]\n")
	recorder := o.Hitless("recorder", "record", "--relay", "tls://"+o.Relay("a").Addr, "--ca", o.dir.Path(auth.CAFile), "--token", o.run("token", "--watch", "news"),
		"--to", t.TempDir(), "--listen", address, "--config", own, "--name", "a", "news")
	o.awaitAccess(address, second, http.StatusNoContent)

	write(half)
	meshtest.Eventually(t, func() error {
		if got, _ := o.access(address, first); got != http.StatusUnauthorized {
			t.Fatalf("with half a file, the revoked token gets %d", got)
		} else if !strings.Contains(recorder.Log(), "cut short") {
			return fmt.Errorf("the recorder has not refused half a file:\n%s", recorder.Log())
		}
		return nil
	})

	write(half + "  public: [news]\n  public-cert: late.crt\n  public-key: late.key\n  revoked-tokens: [" + first + ", " + second + "]\n")
	o.awaitAccess(address, second, http.StatusUnauthorized)
	for name, from := range map[string]string{"late.crt": auth.CertFile, "late.key": auth.KeyFile} {
		data, err := os.ReadFile(filepath.Join(o.dir.RelayDir("b"), from))
		o.check(err)
		o.check(os.WriteFile(o.dir.Path(name), data, 0o600))
	}
	o.awaitAccess(address, "", http.StatusNoContent)
}

func TestASlipInTheMeshFileHoldsUpNoRevocation(t *testing.T) {
	o := operate(t, "revoked-tokens: []", "a,b b,x")
	stolen := o.run("token", "--watch", "news")
	o.awaitAccess(o.Relay("a").Addr, stolen, http.StatusNoContent)
	o.awaitText("b", "/metrics", `hitless_link_up{peer="x"} 1`)
	file, err := os.ReadFile(o.file)
	o.check(err)
	o.rewrite(strings.NewReplacer("revoked-tokens: []", "revoked-tokens: ["+stolen+"], revoked-relays: [x]", "[a,b]", "[a,d]").Replace(string(file)))
	o.awaitText("a", "/metrics", "hitless_reload_failed 1")
	o.awaitAccess(o.Relay("a").Addr, stolen, http.StatusUnauthorized)
	o.awaitText("b", "/metrics", `hitless_link_up{peer="x"} 0`)

	o.rewrite(string(file) + "...\n")
	o.awaitAccess(o.Relay("a").Addr, stolen, http.StatusNoContent)
}

func TestARecorderLearnsRevocationsBesideAPublicCertificateAndOnceItsRelayIsRemoved(t *testing.T) {
	web := auth.Mesh(t.TempDir())
	if err := errors.Join(web.Init(), web.IssueRelay("www", nil)); err != nil {
		t.Fatal(err)
	}
	public := "public-cert: " + filepath.Join(web.RelayDir("www"), auth.CertFile) + ", public-key: " + filepath.Join(web.RelayDir("www"), auth.KeyFile)
	o := operate(t, public, "a,b b,x")
	first, second, address, admin := o.run("token", "--watch", "news"), o.run("token", "--watch", "news"), freeAddress(t), freeAddress(t)
	file, err := os.ReadFile(o.file)
	o.check(err)
	own := o.dir.Path("recorder.yaml")
	o.check(os.WriteFile(own, []byte(strings.Replace(string(file), public, "", 1)), 0o600))
	o.Hitless("recorder", "record", "--relay", "tls://"+o.Relay("a").Addr, "--ca", o.dir.Path(auth.CAFile), "--token", o.run("token", "--watch", "news"),
		"--to", t.TempDir(), "--listen", address, "--admin", admin, "--config", own, "--name", "x", "news")
	o.awaitAccess(address, first, http.StatusNoContent)

	o.Relay("x").Kill()
	removed := regexp.MustCompile(`(?m)^.*(x: |b,x).*\n`).ReplaceAllString(string(file), "") + "...\n"
	o.rewrite(strings.Replace(removed, public, public+", revoked-tokens: ["+first+"]", 1))
	o.awaitAccess(address, first, http.StatusUnauthorized)

	o.check(os.WriteFile(own, []byte(strings.Replace(removed, public, "revoked-tokens: ["+second+"]", 1)), 0o600))
	o.awaitAccess(address, second, http.StatusUnauthorized)
	meshtest.Eventually(t, func() error {
		answer, err := http.Get("http://" + admin + "/metrics")
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		if metrics, _ := io.ReadAll(answer.Body); !strings.Contains(string(metrics), "hitless_reload_failed 1") {
			return errors.New("the recorder does not say that it can no longer follow its file")
		}
		return nil
	})
}
