package cli

import (
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/hitless/hitless/internal/auth"
)

const meshKeys, keysOfA = "token-keys.json", "relays/a/token-keys.json"

// desk is an operator in a directory of their own.
type desk struct{ *testing.T }

func newDesk(t *testing.T) desk {
	t.Chdir(t.TempDir())
	d := desk{t}
	d.run("init a=a.example b=b.example", 0, "")
	return d
}

func (d desk) run(line string, code int, want string) {
	d.Helper()
	if got, out := invoke(d.T, line); got != code || !strings.Contains(out, want) {
		d.Fatalf("hitless %s: exit %d; want %d and %q in:\n%s", line, got, code, want, out)
	}
}

func (d desk) check(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

func (d desk) read(path string) string {
	d.Helper()
	data, err := os.ReadFile(path)
	d.check(err)
	return string(data)
}

func (d desk) write(path, text string) { d.check(os.WriteFile(path, []byte(text), 0o600)) }

func (d desk) remove(paths ...string) {
	for _, path := range paths {
		d.check(os.RemoveAll(path))
	}
}

// refused runs a command that must fail, and change no file.
func (d desk) refused(line, why string) {
	d.Helper()
	files := func() map[string]string {
		texts := map[string]string{}
		d.check(filepath.WalkDir(".", func(path string, e fs.DirEntry, err error) error {
			if err == nil && !e.IsDir() {
				texts[path] = d.read(path)
			}
			return err
		}))
		return texts
	}
	before := files()
	d.run(line, 1, why)
	if diff := cmp.Diff(before, files()); diff != "" {
		d.Fatalf("hitless %s failed, but changed files:\n%s", line, diff)
	}
}

type webKey = map[string]any

func (d desk) keys(path string) []webKey {
	var set struct{ Keys []webKey }
	d.check(json.Unmarshal([]byte(d.read(path)), &set))
	return set.Keys
}

func (d desk) setKeys(path string, keys ...webKey) {
	data, err := json.Marshal(map[string]any{"keys": keys})
	d.check(err)
	d.write(path, string(data))
}

func (d desk) expectKeys(path string, want ...webKey) {
	d.Helper()
	if diff := cmp.Diff(want, d.keys(path)); diff != "" {
		d.Fatalf("%s (-want +got):\n%s", path, diff)
	}
}

func outsideKey() webKey {
	return webKey{"kty": "oct", "alg": "HS256", "kid": "shop", "k": strings.Repeat("A", 44)}
}

func TestCertsKeepsWhatWasAddedToARelaysCopies(t *testing.T) {
	d := newDesk(t)
	d.run("init --config other/mesh.yaml x=x.example", 0, "")
	added := append(d.keys("other/"+meshKeys), outsideKey())
	d.setKeys(keysOfA, append(d.keys(meshKeys), added...)...)
	authorities := d.read("ca.crt") + d.read("other/ca.crt")
	d.write("relays/a/ca.crt", authorities)
	for _, line := range []string{"certs", "certs --all", "certs --new-token-key"} {
		d.run(line, 0, `left the key "shop" in `+keysOfA)
		d.expectKeys(keysOfA, append(d.keys(meshKeys), added...)...)
		d.expectKeys("relays/b/"+meshKeys, d.keys(meshKeys)...)
		if d.read("relays/a/ca.crt") != authorities {
			t.Fatalf("hitless %s changed the relay's authorities", line)
		}
	}
}

func TestCertsKeepsAnEditOfARelaysKeyUntilTheKeyIsRetired(t *testing.T) {
	d := newDesk(t)
	first, plain, edited := d.keys(meshKeys)[0], outsideKey(), outsideKey()
	d.setKeys(meshKeys, first, plain)
	d.run("certs", 0, "")
	edited["prefixes"] = true
	d.setKeys(keysOfA, first, edited)
	d.run("certs", 0, "as it was edited")
	d.expectKeys(keysOfA, first, edited)

	plain["scope"] = webKey{"get": "news"}
	d.setKeys(meshKeys, first, plain)
	d.run("certs", 1, "make them the same")
	d.expectKeys(keysOfA, first, edited)
	d.expectKeys("relays/b/"+meshKeys, first, plain)

	d.setKeys(meshKeys, first)
	d.run("certs", 0, `removed the key "shop" from `+keysOfA)
	d.expectKeys(keysOfA, first)
}

func TestASigningKeyIsRetiredAsTheRunbookSays(t *testing.T) {
	for name, lacking := range map[string][]string{"made by this release": nil, "made by the last": {"relays/a/copied.json"}} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.run("certs --new-token-key", 0, "")
			d.remove(lacking...)
			d.setKeys(keysOfA, append(d.keys(keysOfA), outsideKey())...)
			fresh := d.keys(meshKeys)[1]
			d.setKeys(meshKeys, fresh)
			d.run("certs", 0, "removed the key")
			d.expectKeys(keysOfA, fresh, outsideKey())
		})
	}
}

func TestANewTokenKeyDropsNoEarlierOne(t *testing.T) {
	d := newDesk(t)
	d.remove(meshKeys, "token-signing.json")
	d.refused("certs --new-token-key", "copy it from a relay")
	earlier := d.keys(keysOfA)
	d.remove("relays")
	d.refused("certs --new-token-key", "copy it from a relay")

	d.setKeys(meshKeys, earlier...)
	d.setKeys("token-signing.json", outsideKey())
	d.run("certs --new-token-key", 0, "")
	fresh := d.keys(meshKeys)[1]
	d.expectKeys(keysOfA, earlier[0], fresh)
	d.expectKeys("token-signing.before-"+fresh["kid"].(string)+".json", outsideKey())
}

func TestCertsMendsWhatARelayCannotLoad(t *testing.T) {
	for name, spoil := range map[string]func(desk){
		"an expired certificate": func(desk) { time.Sleep(auth.RelayLifetime + time.Hour) },
		"a lost key":             func(d desk) { d.remove("relays/a/relay.key") },
		"an empty key":           func(d desk) { d.write("relays/a/relay.key", "") },
		"half a renewal":         func(d desk) { d.write("relays/a/relay.key", d.read("other/relays/a/relay.key")) },
		"another mesh's":         func(d desk) { d.remove("relays/a"); d.check(os.Rename("other/relays/a", "relays/a")) },
		"another relay's":        func(d desk) { d.remove("relays/a"); d.check(os.CopyFS("relays/a", os.DirFS("relays/b"))) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := newDesk(t)
				d.run("init --config other/mesh.yaml a=a.example", 0, "")
				spoil(d)
				d.run("certs", 0, "issued relays/a")
				d.run("check --name a", 0, "")
				if d.read("relays/a/relay.key") == d.read("relays/b/relay.key") || slices.Contains(auth.Mesh(".").RelayHosts("a"), "b.example") {
					t.Error("a can pose as b")
				}
			})
		})
	}
}

func TestCertsNeitherSpreadsNorReplacesAFileThatItCannotRead(t *testing.T) {
	d := newDesk(t)
	for _, path := range []string{meshKeys, "ca.crt", keysOfA, "relays/a/ca.crt", "relays/a/relay.key"} {
		whole := d.read(path)
		d.write(path, whole[:len(whole)/2])
		d.refused("certs", path)
		d.write(path, "\ufeff"+strings.ReplaceAll(whole, "\n", "\r\n"))
		d.run("certs", 0, "kept   relays/a")
		d.run("check --name a", 0, "")
	}
}

func TestNoNewMeshStartsAmongAnothersCredentials(t *testing.T) {
	all := []string{"ca.key", "ca.crt", "token-signing.json", meshKeys, "relays"}
	for i, kept := range all {
		t.Run(kept, func(t *testing.T) {
			d := newDesk(t)
			d.remove(slices.Delete(slices.Clone(all), i, i+1)...)
			d.write("s.yaml", "mesh: {relays: [a]}\nchannels: [{name: tv}]\nviewers: [{count: 1}]")
			d.refused("init --config trial.yaml a=trial.example", "a directory of its own")
			d.refused("drill credentials s.yaml . --hosts trial.example:1", "a directory of its own")
			d.refused("certs", "is missing")
		})
	}
}

func TestAnInterruptedInitIsFinishedByARerun(t *testing.T) {
	written := []string{"ca.key", "ca.crt", meshKeys, "token-signing.json", "mesh.yaml", "relays/a/ca.crt", keysOfA, "relays/a/copied.json", "relays/a/relay.key", "relays/a/relay.crt", "relays/b"}
	for i, next := range written {
		t.Run("before "+next, func(t *testing.T) {
			d := newDesk(t)
			d.remove(written[i:]...)
			d.write(".hitless-unfinished", "")
			d.run("init a=a.example b=b.example", 0, "")
			d.run("check --name b", 0, "")
			store, err := auth.Load(auth.Options{Name: "a", Dir: "relays/a"})
			d.check(err)
			token, err := auth.Sign("token-signing.json", auth.Claims{Scope: auth.Scope{Watch: []string{""}}})
			d.check(err)
			_, err = store.Authorize("/", token)
			d.check(err)
			d.refused("init a=a.example b=b.example", "already exists")
		})
	}
}

func TestACertificateHasTheHostThatViewersAreSentTo(t *testing.T) {
	d := newDesk(t)
	d.write("mesh.yaml", `relays:
  a: {address: "a.example:4443", public-address: "tv.example:443"}
  b: {address: "b.example:4443"}
  edge-*: {public-address: "{name}.example:4443"}
links:
  - {between: [edge-*, a, b], cost: 5}
  - {between: [a, b], cost: 2}
`)
	d.run("certs edge-7", 0, "")
	for relay, host := range map[string]string{"a": "tv.example", "edge-7": "edge-7.example"} {
		if hosts := auth.Mesh(".").RelayHosts(relay); !slices.Contains(hosts, host) {
			t.Errorf("the certificate of %s has %q, and not %s", relay, hosts, host)
		}
	}
}

func TestCertsSaysWhichRelaysFilesItHasChanged(t *testing.T) {
	d := newDesk(t)
	d.run("init --config new/mesh.yaml unused=localhost", 0, "")
	d.write("ca.crt", d.read("ca.crt")+d.read("new/ca.crt"))
	d.run("certs", 0, "edited relays/a\nedited relays/b")
	d.run("certs", 0, "kept   relays/a\nkept   relays/b")
	d.run("certs --new-token-key", 0, "edited relays/a")
}
