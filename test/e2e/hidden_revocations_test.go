package e2e

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// Either of today's relays may state the revocations, so each is missing from one old file.
func TestARestoredRelayLearnsRevocationsWhicheverRelayItLacks(t *testing.T) {
	o := operate(t, "revoked-tokens: []", "old1,fra fra,nyc nyc,old2")
	stolen := o.run("token", "--watch", "news")
	file, err := os.ReadFile(o.file)
	o.check(err)
	lacks := map[string]string{"old1": "nyc", "old2": "fra"}
	for name, added := range lacks {
		r, restored := o.Relay(name), o.dir.Path(name+".yaml")
		r.Kill()
		o.check(os.WriteFile(restored, regexp.MustCompile(`.*\b`+added+`\b.*\n`).ReplaceAll(file, nil), 0o600))
		r.Args[slices.Index(r.Args, o.file)] = restored
	}
	o.rewrite(strings.Replace(string(file), "revoked-tokens: []", "revoked-tokens: ["+stolen+"]", 1))
	o.hangUp("fra")
	o.hangUp("nyc")
	source := o.run("token", "--publish", "news")
	o.publish("news", "main", 0, o.reach(source, "fra"))
	o.publish("news", "backup", 0, o.reach(source, "nyc"))
	for name := range lacks {
		o.Restart(name)
		o.WaitRoutes(name, "news", 1)
		if plays, _ := o.firstEvent("news", o.reach(stolen, name), 10*time.Second); plays {
			t.Errorf("%s played for the revoked token", name)
		}
	}
}
