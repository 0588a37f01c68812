package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/meshtest"
)

// recipes returns the blocks of commands under a heading of the runbook.
func (o *operated) recipes(heading string) (blocks []string) {
	runbook, err := os.ReadFile("../../docs/runbook.md")
	o.check(err)
	_, section, _ := strings.Cut(string(runbook), "# "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n#")
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

// shell runs commands in the mesh's directory.
func (o *operated) shell(script string) {
	o.t.Helper()
	cmd := exec.Command("sh", "-ec", `hitless() { "$0" "$@"; }; `+script, meshtest.Binary(o.t))
	cmd.Dir = string(o.dir)
	if out, err := cmd.CombinedOutput(); err != nil {
		o.t.Fatalf("%s%v\n%s", script, err, out)
	}
}

// reloadAll waits until every relay has taken its files as they are now.
func (o *operated) reloadAll() {
	for _, r := range o.Relays() {
		before := strings.Count(r.Log(), "msg=reloaded")
		o.hangUp(r.Name)
		meshtest.Eventually(o.t, func() error {
			if strings.Count(r.Log(), "msg=reloaded") == before {
				return errors.New(r.Name + " has not reloaded")
			}
			return nil
		})
	}
}

func TestTheRunbookRestoresAnOldBackupAndLosesNothingLater(t *testing.T) {
	o := operate(t, "", "lon,fra")
	o.shell(o.recipes("Backup and restore")[0])
	o.run("certs", "--new-token-key")
	later := o.run("token", "--publish", "news")
	o.describe("revoked-tokens: [K7QJ2M4XW5ZP3RTA]", "lon,fra")

	o.check(os.Rename(string(o.dir), o.dir.Path("../current")))
	o.check(os.Mkdir(string(o.dir), 0o700))
	o.shell(o.recipes("Restoring the mesh's directory")[0])
	o.Restart("lon")
	o.Restart("fra")
	o.publish("news", "main", 0, o.reach(later, "fra"))
	o.WaitRoutes("lon", "news", 1)
	o.follow("news", o.reach(o.run("token", "--watch", "news"), "lon")).playsOn(1)
	o.shell("grep -q K7QJ2M4XW5ZP3RTA mesh.yaml")
}

func TestTheRunbookReplacesALostAuthorityKey(t *testing.T) {
	o := operate(t, "", "lon,fra")
	token, steps := o.run("token", "--publish", "news", "--watch", "news"), o.recipes("Replacing a lost authority key")
	old, err := os.ReadFile(o.dir.Path(auth.CAFile))
	o.check(errors.Join(err, os.Remove(o.dir.Path(auth.CAKeyFile))))
	play := func(channel string) *follower {
		o.publish(channel, "main", 0, o.reach(token, "fra"))
		o.WaitRoutes("lon", channel, 1)
		viewer := o.follow(channel, o.reach(token, "lon"))
		viewer.playsOn(1)
		return viewer
	}
	do := func(step string, viewer *follower) {
		o.shell(step)
		o.reloadAll()
		viewer.playsOn(2)
	}
	viewer := play("news/before")
	do(steps[0], viewer)
	do(steps[1], viewer)
	o.Restart("lon")
	o.Restart("fra")
	do(steps[2], play("news/after"))
	if trusted, err := os.ReadFile(filepath.Join(o.dir.RelayDir("lon"), auth.CAFile)); err != nil || strings.Contains(string(trusted), string(old)) {
		t.Errorf("lon still trusts the old authority (%v)", err)
	}
}
