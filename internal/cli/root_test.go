package cli

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/manual"
	"github.com/hitless/hitless/internal/daemon/config"
)

// invoke runs a command line, and returns its exit code and all its output.
func invoke(t *testing.T, line string) (int, string) {
	var out strings.Builder
	root := newRoot()
	root.SetArgs(strings.Fields(line))
	root.SetOut(&out)
	root.SetErr(&out)
	return execute(t.Context(), root), out.String()
}

func TestFromAnEmptyDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, step := range []struct {
		line string
		code int
		want string
	}{
		{"--version", 0, "hitless version "},
		{"completion zsh", 0, "#compdef hitless"},
		{"relya", 2, "relay"},
		{"relay --lisen :1", 2, "--lisen"},
		{"relay --name a", 1, "hitless init"},
		{"relay --name a --credentials nowhere", 1, "hitless certs"},
		{"token --watch news", 1, "hitless init"},
		{"init a", 2, "NAME=HOST"},
		{"init a=a.example a=b.example", 2, "already given"},
		{"init a=a.example b=192.0.2.1:5000", 0, "credentials for: a b"},
		{"init c=c.example", 1, "already exists"},
		{"check --name a", 0, "2 relays, 1 link, 1 warning"},
		{"check --strict", 1, "mesh.yaml:23: links[0]: warning: losing the link between a and b"},
		{"certs c", 2, `no relay "c"`},
		{"certs b", 0, "kept   relays/a\nissued relays/b"},
		{"token", 2, "[publish watch operate]"},
		{"token --publish=", 2, "can't be empty"},
		{"token --watch news --expires soon", 2, "--expires"},
		{"token --watch news", 0, "\neyJ"},
		{"token --watch news,sport", 0, `"news,sport" is taken as one name`},
		{"watch --relay ws://127.0.0.1:1", 2, "needs one CHANNEL"},
		{"watch --relay ws://127.0.0.1:1,ws://127.0.0.1:2 news", 2, "repeat it"},
		{"publish --relay ws://127.0.0.1:1 --synthetic --source main\x1b news", 2, "control character"},
		{"publish --relay ws://127.0.0.1:1 --frame-rate 25 news", 2, "auto, constant or variable"},
		{"status --admin 4480", 2, "not HOST:PORT"},
	} {
		if code, out := invoke(t, step.line); code != step.code || !strings.Contains(out, step.want) {
			t.Errorf("hitless %s: exit %d; want %d and %q in:\n%s", step.line, code, step.code, step.want, out)
		}
	}

	if err := os.Remove("ca.key"); err != nil {
		t.Fatal(err)
	}
	if code, out := invoke(t, "certs"); code != 1 || !missing("ca.key") {
		t.Errorf("certs started a second authority: %s", out)
	}
}

func TestCertificatesFollowTheAddressAndKeepTheirOtherHosts(t *testing.T) {
	t.Chdir(t.TempDir())
	expect := func(line, hosts string) {
		t.Helper()
		_, out := invoke(t, line)
		if got := strings.Join(auth.Mesh(".").RelayHosts("a"), " "); got != hosts+" localhost 127.0.0.1 ::1" {
			t.Errorf("after hitless %s the hosts are %s; it wrote %s", line, got, out)
		}
	}
	expect("init a=a.example", "a.example")
	expect("certs a --host cdn.example", "a.example cdn.example")
	expect("certs --all", "a.example cdn.example")
	expect("certs a --host cdn.example:4443", "a.example cdn.example")
	if err := os.WriteFile("mesh.yaml", []byte(`relays: {a: {address: "b.example:4443"}}`), 0o600); err != nil {
		t.Fatal(err)
	}
	expect("certs", "a.example b.example cdn.example")
	expect("certs a --host *.example", "*.example b.example")
}

func TestCheckFindsExpiredCertificates(t *testing.T) {
	t.Chdir(t.TempDir())
	expect := func(line string, code int, want string) {
		t.Helper()
		if got, out := invoke(t, line); got != code || !strings.Contains(out, want) {
			t.Errorf("hitless %s: exit %d; want %d and %q in:\n%s", line, got, code, want, out)
		}
	}
	synctest.Test(t, func(t *testing.T) {
		invoke(t, "init a=a.example b=b.example")
		time.Sleep(auth.RelayLifetime + time.Hour)
		expect("check --name a", 1, "expired")
		expired := desk{t}.read("relays/b/relay.crt")
		expect("certs a", 0, "issued")
		desk{t}.write("relays/b/relay.crt", expired)
		expect("check --name a", 0, "2 relays")
		if err := os.WriteFile("mesh.yaml", []byte("relays: {a: {public-cert: relays/b/relay.crt, public-key: relays/b/relay.key}}"), 0o600); err != nil {
			t.Fatal(err)
		}
		expect("check --name a", 1, "relays/b/relay.crt expired")
	})
}

func TestASourceWarnsInItsTokensLastTwoWeeks(t *testing.T) {
	t.Chdir(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		invoke(t, "init a=a.example")
		for days, want := range map[int]int{15: 0, 19: 4} {
			var log strings.Builder
			_, out := invoke(t, "token --publish news --expires 720h")
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(24*days+1)*time.Hour)
			warnOfExpiry(ctx, strings.Fields(out)[4], slog.New(slog.NewTextHandler(&log, nil)))
			cancel()
			if got := strings.Count(log.String(), "expires soon"); got != want {
				t.Errorf("%d warnings in %d days of 30, want %d", got, days, want)
			}
		}
	})
}

func TestManualHasEveryFlag(t *testing.T) {
	for _, cmd := range []*cobra.Command{newRelay(), newIngest(), newPublish(), newWatch()} {
		manual.Check(t, "../../docs/settings.md", cmd.Name(), manual.Flags(cmd.Flags()))
	}
}

func TestTablesKeepNamesFromDrivingTheTerminal(t *testing.T) {
	var out strings.Builder
	if err := printTable(&out, [][]any{{"a\x1b[2J\n", "Zürich"}}); err != nil || out.String() != `"a\x1b[2J\n"  Zürich`+"\n" {
		t.Errorf("got %q, %v", out.String(), err)
	}
}

func TestTheAdminPortMayBePastedAsAURL(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `[{"channel":"news"}]`) }))
	defer server.Close()
	if code, out := invoke(t, "routes --admin "+server.URL+"/"); code != 0 || !strings.Contains(out, "news") {
		t.Errorf("exit %d: %s", code, out)
	}
}

func TestTheLineupThatInitSuggestsLoads(t *testing.T) {
	text, err := meshFileText([]string{"a=a.example", "b=b.example"}, "egress: 1Gbit/s")
	if err != nil {
		t.Fatal(err)
	}
	text = strings.NewReplacer("# channels:", "channels:", "\n#   ", "\n  ").Replace(text)
	if mesh, err := config.Parse("mesh.yaml", []byte(text)); err != nil || len(mesh.Channels) != 1 || len(mesh.Warnings()) > 1 {
		t.Errorf("%v:\n%s", err, text)
	}
}

func TestNoFirstPartOfTheFileThatInitWritesLoads(t *testing.T) {
	text, err := meshFileText([]string{"a=a.example", "b=b.example"}, "egress: 1Gbit/s")
	if err != nil {
		t.Fatal(err)
	}
	for n := range len(text) + 1 {
		if _, err := config.Parse("mesh.yaml", []byte(text[:n])); (err == nil) != (n >= len(text)-1) {
			t.Fatalf("%v:\n%s", err, text[:n])
		}
	}
}
