package e2e

import (
	"os"
	"slices"
	"testing"
)

func TestTheRunbooksRestoreKeepsARelaysLaterCertificate(t *testing.T) {
	o := operate(t, "", "lon,fra")
	o.shell(o.recipes("Backup and restore")[0])
	o.run("certs", "lon", "--host", "edge.example.com")

	o.check(os.Rename(string(o.dir), o.dir.Path("../current")))
	o.check(os.Mkdir(string(o.dir), 0o700))
	o.shell(o.recipes("Restoring the mesh's directory")[0])
	if !slices.Contains(o.dir.RelayHosts("lon"), "edge.example.com") {
		t.Error("lon's restored certificate lacks edge.example.com")
	}
}
