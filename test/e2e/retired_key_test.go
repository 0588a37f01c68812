package e2e

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/auth"
)

func TestTheRunbooksRestoreRevivesNoKeyThatOnlyTheBackupHas(t *testing.T) {
	o := operate(t, "", "lon,fra")
	token := o.run("token", "--watch", "news")
	o.shell(o.recipes("Backup and restore")[0])
	o.shell("mkdir -p ../current/relays && cp mesh.yaml ../current && cp -R relays/lon ../current/relays") // fra will be down

	o.run("certs", "--new-token-key")
	var set map[string][]json.RawMessage
	text, err := os.ReadFile(o.dir.Path("token-keys.json"))
	o.check(err)
	o.check(json.Unmarshal(text, &set))
	set["keys"] = set["keys"][1:]
	text, err = json.Marshal(set)
	o.check(err)
	o.check(os.WriteFile(o.dir.Path("token-keys.json"), text, 0o600))
	o.run("certs")
	o.shell("cp relays/lon/token-keys.json ../current/relays/lon")

	o.check(os.Rename(string(o.dir), o.dir.Path("../lost")))
	o.check(os.Mkdir(string(o.dir), 0o700))
	o.shell(strings.TrimSpace(o.recipes("Restoring the mesh's directory")[0]) + " 2>refusal || grep -q 'leave out --restore-from' refusal")
	o.shell("cp relays/lon/token-keys.json . && hitless certs --new-token-key")
	lon, err := auth.Load(auth.Options{Name: "lon", Dir: o.dir.RelayDir("lon")})
	o.check(err)
	if _, err := lon.Authorize("/", token); err == nil {
		t.Error("lon accepts the retired key again")
	}
}
