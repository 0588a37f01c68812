package route_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestALiveSourceAtAnUnlistedRelayHoldsBackTheEnd(t *testing.T) {
	knownbug.Always(t, "o takes the channel for finished")
	m := start(t, "o-a-n")
	m.admit("an", "ano")
	m.admit("o", "ao")
	m.Publish(m.source("main@a"))
	m.Publish(m.source("backup@n"))
	m.Run(5 * time.Second)
	m.at("a").Finish(m.Now(), "c", "main")
	m.Run(5 * time.Second)
	for _, relay := range []string{"a", "o"} {
		if !m.at(relay).FinishedAt("c").IsZero() {
			t.Fatalf("%s takes the channel for finished", relay)
		}
	}
}
