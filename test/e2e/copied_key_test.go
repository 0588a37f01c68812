package e2e

import (
	"os"
	"testing"

	"github.com/hitless/hitless/internal/auth"
)

func TestTheRunbooksRestoreKeepsAKeyThatWasCopiedAlone(t *testing.T) {
	o := operate(t, "", "lon,fra")
	o.shell("mkdir ../current && cp -R mesh.yaml relays ../current")
	o.run("certs", "--new-token-key")
	o.shell("for r in lon fra; do cp relays/$r/token-keys.json ../current/relays/$r; done")
	token := o.run("token", "--watch", "news")
	o.shell(o.recipes("Backup and restore")[0])

	o.check(os.Rename(string(o.dir), o.dir.Path("../lost")))
	o.check(os.Mkdir(string(o.dir), 0o700))
	o.shell(o.recipes("Restoring the mesh's directory")[0])
	o.check(os.RemoveAll(o.dir.RelayDir("fra")))
	o.run("certs")
	fra, err := auth.Load(auth.Options{Name: "fra", Dir: o.dir.RelayDir("fra")})
	o.check(err)
	if _, err := fra.Authorize("/", token); err != nil {
		t.Errorf("a relay with new credentials refuses an earlier token: %v", err)
	}
}
