package e2e

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestOneRelayWithAnOldMeshFileUndoesNoRevocationForTheRest(t *testing.T) {
	o := operate(t, "revoked-tokens: []", "a,b")
	stolen := o.run("token", "--publish", "news", "--watch", "news")
	revoked := []string{stolen}
	for i := range 3000 { // more than one record holds
		revoked = append(revoked, strconv.Itoa(i))
	}
	file, err := os.ReadFile(o.file)
	o.check(err)
	restored, b := o.dir.Path("restored.yaml"), o.Relay("b")
	o.check(os.WriteFile(restored, file, 0o600))
	b.Kill()
	o.Relay("a").Kill()
	o.rewrite(strings.Replace(string(file), "revoked-tokens: []", "revoked-tokens: ["+strings.Join(revoked, ", ")+"]", 1))
	b.Args[slices.Index(b.Args, o.file)] = restored
	o.Restart("a")
	o.Restart("b")

	o.awaitText("a", "/metrics", "hitless_differing_mesh_files 1")
	o.awaitText("b", "/metrics", "hitless_differing_mesh_files 1")
	o.publish("news", "main", 0, o.reach(o.run("token", "--publish", "news"), "a"))
	o.WaitRoutes("b", "news", 1)
	if plays, got := o.firstEvent("news", o.reach(stolen, "b"), 10*time.Second); plays || !strings.Contains(got, "unauthorized") {
		t.Errorf("the restored relay answered the revoked token with %s", got)
	}

	o.rewrite(string(file))
	o.hangUp("a")
	o.awaitText("b", "/metrics", "hitless_differing_mesh_files 0")
	if plays, got := o.firstEvent("news", o.reach(stolen, "b"), 10*time.Second); !plays {
		t.Errorf("once no file revoked it, the token got %s", got)
	}
}
