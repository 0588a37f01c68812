package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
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

// The key is retired as the runbook says, and the relay "old" then comes back from an earlier disk.
func TestARelayWithOldTokenKeysGivesTheRestNoSourceOfARetiredKey(t *testing.T) {
	o := operate(t, "", "old,fra")
	retired, oldKeys := o.run("token", "--publish", "news"), filepath.Join(o.dir.RelayDir("old"), auth.TokenKeysFile)
	image, err := os.ReadFile(oldKeys)
	o.check(err)
	o.run("certs", "--new-token-key")
	var set struct {
		Keys []json.RawMessage `json:"keys"`
	}
	keys, err := os.ReadFile(o.dir.Path(auth.TokenKeysFile))
	o.check(err)
	o.check(json.Unmarshal(keys, &set))
	set.Keys = set.Keys[1:]
	keys, err = json.Marshal(set)
	o.check(err)
	o.check(auth.WriteFile(o.dir.Path(auth.TokenKeysFile), keys, 0o600))
	o.run("certs")
	o.check(auth.WriteFile(oldKeys, image, 0o600))
	o.hangUp("fra")
	o.Restart("old")

	viewer := o.run("token", "--watch", "news")
	source := o.publish("news", "main", 0, o.reach(retired, "old"))
	if plays, _ := o.firstEvent("news", o.reach(viewer, "fra"), 10*time.Second); plays {
		t.Fatal("fra plays the retired key's source")
	}
	awaitRevoked(t, source)
	o.awaitText("fra", "/status", " of old.")
}
