package e2e

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestOneRelayWithAnOldMeshFileUndoesNoRevocationForTheRest(t *testing.T) {
	knownbug.Always(t, `a's viewer got the revoked source`)
	o := operate(t, "revoked-tokens: []", "a,b")
	stolen := o.run("token", "--publish", "news")
	file, err := os.ReadFile(o.file)
	o.check(err)
	restored, b := o.dir.Path("restored.yaml"), o.Relay("b")
	o.check(os.WriteFile(restored, file, 0o600))
	b.Kill()
	o.Relay("a").Kill()
	o.rewrite(strings.Replace(string(file), "revoked-tokens: []", "revoked-tokens: ["+stolen+"]", 1))
	b.Args[slices.Index(b.Args, o.file)] = restored
	o.Restart("a")
	o.Restart("b")

	o.publish("news", "intruder", 0, o.reach(stolen, "b"))
	o.WaitRoutes("b", "news", 1)
	if plays, _ := o.firstEvent("news", o.reach(o.run("token", "--watch", "news"), "a"), 10*time.Second); plays {
		t.Error("a's viewer got the revoked source")
	}
}
