package e2e

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/meshtest"
)

// revokeAtOneOfTwo stops relays a and b, and revokes a token in the file of a alone. It returns the file as it was.
func revokeAtOneOfTwo(t *testing.T) (o *operated, stolen string, file []byte) {
	o = operate(t, "revoked-tokens: []", "a,b")
	stolen = o.run("token", "--publish", "news", "--watch", "news")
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
	return o, stolen, file
}

func TestASourceThatAnOldMeshFileLetInIsClosedOnceARevokingRelayIsInReach(t *testing.T) {
	o, stolen, _ := revokeAtOneOfTwo(t)
	o.Restart("b")
	intruder := o.publish("news", "intruder", 0, o.reach(stolen, "b"))
	o.WaitRoutes("b", "news", 1)
	o.Restart("a")
	meshtest.Eventually(t, func() error {
		if err := intruder.Err(); err == nil || !strings.Contains(err.Error(), "revoked") {
			return fmt.Errorf("the revoked source has the error %w", err)
		}
		return nil
	})
}

func TestOneRelayWithAnOldMeshFileUndoesNoRevocationForTheRest(t *testing.T) {
	o, stolen, file := revokeAtOneOfTwo(t)
	o.Restart("a")
	o.Restart("b")

	o.awaitText("a", "/metrics", "hitless_differing_mesh_files 1")
	o.awaitText("b", "/metrics", "hitless_differing_mesh_files 1")
	o.publish("news", "intruder", 0, o.reach(stolen, "b"))
	if plays, _ := o.firstEvent("news", o.reach(o.run("token", "--watch", "news"), "a"), 10*time.Second); plays {
		t.Error("a's viewer got the revoked source")
	}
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
