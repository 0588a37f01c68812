package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestTheRunbooksRestoreGivesNoRelayAnothersOwnKey(t *testing.T) {
	o := operate(t, "", "lon,fra")
	partner, lonsKeys := auth.Mesh(t.TempDir()), filepath.Join(o.dir.RelayDir("lon"), auth.TokenKeysFile)
	o.check(partner.Init())
	var keys []json.RawMessage
	for _, path := range []string{lonsKeys, partner.Path(auth.TokenKeysFile)} {
		var set struct{ Keys []json.RawMessage }
		data, err := os.ReadFile(path)
		o.check(err)
		o.check(json.Unmarshal(data, &set))
		keys = append(keys, set.Keys...)
	}
	both, err := json.Marshal(map[string]any{"keys": keys})
	o.check(err)
	o.check(auth.WriteFile(lonsKeys, both, 0o600))
	o.run("certs")
	o.shell(o.recipes("Backup and restore")[0])

	o.check(os.Rename(string(o.dir), o.dir.Path("../current")))
	o.check(os.Mkdir(string(o.dir), 0o700))
	o.shell(o.recipes("Restoring the mesh's directory")[0])
	token, err := auth.Sign(partner.Path(auth.SigningKeyFile), auth.Claims{Scope: auth.Scope{Publish: []string{"news"}}})
	o.check(err)
	fra, err := auth.Load(auth.Options{Name: "fra", Dir: o.dir.RelayDir("fra")})
	o.check(err)
	if _, err := fra.Authorize("/", token); err == nil {
		t.Error("fra takes a token that only lon took")
	}
}

// To fra, the retired key is one of the other relay's own.
func TestARelayWithOldTokenKeysGivesTheRestNoSourceOfARetiredKey(t *testing.T) {
	knownbug.Always(t, "fra plays the retired key's source")
	o := operate(t, "", "old,fra")
	retired, today := o.run("token", "--publish", "news"), auth.Mesh(t.TempDir())
	o.check(today.Init())
	keys, err := os.ReadFile(today.Path(auth.TokenKeysFile))
	o.check(err)
	o.check(auth.WriteFile(filepath.Join(o.dir.RelayDir("fra"), auth.TokenKeysFile), keys, 0o600))
	o.hangUp("fra")
	viewer, err := auth.Sign(today.Path(auth.SigningKeyFile), auth.Claims{Scope: auth.Scope{Watch: []string{"news"}}})
	o.check(err)
	o.publish("news", "main", 0, o.reach(retired, "old"))
	if plays, _ := o.firstEvent("news", o.reach(viewer, "fra"), 10*time.Second); plays {
		t.Error("fra plays the retired key's source")
	}
}
