package config

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/spf13/pflag"
)

func resolve(t *testing.T, args string, env map[string]string) (Settings, error) {
	flags := pflag.NewFlagSet("relay", pflag.ContinueOnError)
	in := NewInput(flags, func(key string) string { return env[key] })
	if err := flags.Parse(strings.Fields(args)); err != nil {
		t.Fatal(err)
	}
	s, _, err := in.Resolve()
	return s, err
}

func TestOneFileDescribesEachRelay(t *testing.T) {
	got, err := resolve(t, "--config testdata/mesh.yaml --name lon1", nil)
	want := defaultSettings()
	want.Name, want.Address, want.Credentials = "lon1", "lon1.example.com:4443", "testdata/relays/lon1"
	want.PublicCert, want.PublicKey = "testdata/web/lon1.pem", "/etc/web.key"
	want.Public, want.Egress = []string{"news", "sport"}, 2.5e9
	want.Peers = []Peer{{"lon2", "lon2.example.com:5000", 1}, {"zrh", "zrh.example.com:4443", 10}}
	want.Sites = map[string]string{"lon1": "London", "lon2": "London", "zrh": "Zürich", "van": ""}
	if diff := cmp.Diff(want, got); err != nil || diff != "" {
		t.Fatal(err, diff)
	}
}

func TestFlagBeatsVariableBeatsEntryBeatsDefaults(t *testing.T) {
	env := map[string]string{"HITLESS_CONFIG": "testdata/mesh.yaml", "HITLESS_NAME": "lon2"}
	expect := func(args, want string) {
		t.Helper()
		s, err := resolve(t, args, env)
		if got := fmt.Sprint(s.Listen, " ", s.Egress/1e6, s.Public, len(s.Peers)); err != nil || got != want {
			t.Errorf("%q: got %s, %v; want %s", args, got, err, want)
		}
	}
	expect("", ":5000 100 [] 2")
	env["HITLESS_EGRESS"], env["HITLESS_PUBLIC"] = "7Mbps", "a, b"
	expect("", ":5000 7 [a b] 2")
	expect("--egress 8Mbit --public c --peer x:1 --dev", "127.0.0.1:5000 8 [c] 1")
}

func TestOnePublicAddressServesEveryRelay(t *testing.T) {
	s, err := resolve(t, "--config testdata/mesh.yaml --name lon1 --public-address {name}.example.com:443", nil)
	if got := s.ViewerAddress(); err != nil || got != "lon1.example.com:443" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestBadInputNamesItself(t *testing.T) {
	for args, want := range map[string]string{
		"--name a":                             "hitless init",
		"--name ../a --dev":                    "--name: ",
		"--name a --dev --listen 0.0.0.0:1":    "--listen 0.0.0.0:1: --dev",
		"--name a --dev --admin 192.0.2.1:1":   "--admin 192.0.2.1:1: --dev",
		"--name a --dev --listen 4443":         `--listen: "4443" is not HOST:PORT`,
		"--name a --dev --peer b:1?cost=-1":    `--peer: the cost "-1"`,
		"--name a --dev --peer b:1?price=1":    "--peer: ",
		"--name a --public-address {host}:1":   "--public-address: ",
		"--name a --public-address 0.0.0.0:1":  "--public-address: ",
		"--name a --dev --public=":             "--public: a prefix is empty",
		"--name a --config testdata/mesh.yaml": "one of: lon1 lon2 zrh van",
	} {
		if _, err := resolve(t, args, map[string]string{"HITLESS_DEV": "true"}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v; want %s", args, err, want)
		}
	}
}

const mistakes = `defaults:
  egres: 5
  drain-timeout: 30
  public: true
relays:
  a: {address: "a:1"}
  b: {address: b}
  a: {}
  c:
  d:
links:
  - between: [a, x]
  - {between: [a, b], cost: 1.5}
  - between: [b, a]
  - between: [c, d]
  - between: [a]
`

func TestEveryMistakeHasItsLineAndKey(t *testing.T) {
	_, err := Parse("m", []byte(mistakes))
	var got []string
	for _, p := range err.(Problems) { //nolint:errorlint // Parse returns it unwrapped
		got = append(got, fmt.Sprint(p.Line, " ", p.Key))
	}
	want := []string{
		"2 defaults.egres", "3 defaults.drain-timeout", "4 defaults.public", "7 relays.b.address", "8 relays.a",
		"12 links[0].between[1]", "13 links[1].cost", "14 links[2]", "15 links[3]", "16 links[4]",
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Fatal(diff, err)
	}
}

func TestWhatEditorsAndPastesSpoilIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		"```yaml\nrelays: {a: }\n```\n":          "m:1: this is a Markdown fence",
		"relays:\n  a:\n\tsite: x\n":             "m:3: this line is indented with a tab",
		"relays:\n  a:\n    site:\u00a0x\n":      "m:3: this line has a no-break space",
		"relays:\n\u00a0\u00a0a:\n":              "m:2: this line has a no-break space",
		"relays:\n  a:\n    site: Z\xfcrich\n":   "m:3: this line is not UTF-8",
		"relays:\n  a:\n    stie: New\u00a0York": "m:3: relays.a.stie: unknown key",
	} {
		if _, err := Parse("m", []byte(text)); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q: got %v; want %s", text, err, want)
		}
	}
}

func TestAListThatYAMLReadsAsOneNameGetsAWarning(t *testing.T) {
	for public, want := range map[string]int{"news sport": 1, "\n      -news\n      -sport": 1, "[“news”]": 1, `["BBC One", news]`: 0} {
		m, err := Parse("m", []byte("relays:\n  a:\n    public: "+public))
		if err != nil {
			t.Fatal(err)
		}
		if got := m.Warnings(); len(got) != want {
			t.Errorf("public: %s: got %v", public, got)
		}
	}
}

func TestWeaknesses(t *testing.T) {
	for links, want := range map[string][]string{
		"abcde":          nil,
		"ab bc cd de ea": nil,
		"abc de":         {"no links join d, e to the rest of the mesh"},
		"abc cde":        {"losing this relay would cut off d, e"},
		"abcd de":        {"losing this relay would cut off e", "losing the link between d and e would cut off e"},
		"abc ade bd":     {"losing this whole site would cut off c"},
	} {
		text := "relays:\n"
		for _, name := range "abcde" {
			text += fmt.Sprintf("  %c: {address: '%[1]c:1', site: %q}\n", name, map[rune]string{'a': "x", 'b': "x"}[name])
		}
		text += "links:\n"
		for _, ends := range strings.Fields(links) {
			text += "  - between: [" + strings.Join(strings.Split(ends, ""), ", ") + "]\n"
		}
		m, err := Parse("m", []byte(text))
		if err != nil {
			t.Fatal(err)
		}
		var got []string
		for _, w := range m.Weaknesses() {
			got = append(got, w.Text)
		}
		if diff := cmp.Diff(want, got); diff != "" {
			t.Error(links, diff)
		}
	}
}

func TestWatcherWaitsForAFileToSettle(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	var w Watcher
	for i, step := range []struct {
		text    string
		changed bool
	}{{"a", false}, {"a", true}, {"a", false}, {"half", false}, {"whole", false}, {"whole", true}, {"whole", false}} {
		if err := os.WriteFile(path, []byte(step.text), 0o600); err != nil {
			t.Fatal(err)
		}
		if w.Changed([]string{path}) != step.changed {
			t.Fatalf("step %d: want %v", i, step.changed)
		}
	}
}

func FuzzParse(f *testing.F) {
	good, err := os.ReadFile("testdata/mesh.yaml")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(good)
	f.Add([]byte(mistakes))
	f.Add([]byte("relays: &r {a: *r}\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := Parse("m", data)
		if err != nil {
			return
		}
		_ = m.Weaknesses()
		for _, name := range m.Names() {
			if _, err := m.Settings(name); err != nil {
				t.Fatalf("a file that passed the check fails for %s: %v", name, err)
			}
		}
	})
}

func TestViewersAreToldOnlyAnAddressThatTheyCanUse(t *testing.T) {
	for want, s := range map[string]Settings{
		"lon1.example.com:443": {Name: "lon1", Address: "10.0.0.1:4443", PublicCert: "chain.pem", PublicAddress: "{name}.example.com:443"},
		"10.0.0.1:4443":        {Address: "10.0.0.1:4443", Listen: ":4443"},
		"127.0.0.1:4444":       {Listen: "127.0.0.1:4444"},
		"":                     {Address: "10.0.0.1:4443", PublicCert: "chain.pem"},
	} {
		if got := s.ViewerAddress(); got != want {
			t.Errorf("%+v: got %q, want %q", s, got, want)
		}
	}
	for _, address := range []string{":4443", "0.0.0.0:4443", "a b:1", "host:0", "https://host:1"} {
		if _, err := Parse("mesh.yaml", []byte("relays: {a: {public-address: '"+address+"'}}")); err == nil || !strings.Contains(err.Error(), "public-address") {
			t.Errorf("%q: got %v", address, err)
		}
	}
}

func TestWatcherReportsTheUndoingOfEditsThatNeverSettled(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	var w Watcher
	for i, step := range []struct {
		text              string
		changed, restless bool
	}{{"a", false, false}, {"a", true, false}, {"b", false, false}, {"c", false, true}, {"a", false, true}, {"a", true, false}} {
		if err := os.WriteFile(path, []byte(step.text), 0o600); err != nil {
			t.Fatal(err)
		}
		if w.Changed([]string{path}) != step.changed || w.Restless() != step.restless {
			t.Fatalf("step %d: want %+v", i, step)
		}
	}
}

func TestARateMayBeInKilobits(t *testing.T) {
	if rate, err := ParseRate("600kbit/s"); rate != 600_000 || err != nil {
		t.Errorf("it is %d: %v", rate, err)
	}
}
