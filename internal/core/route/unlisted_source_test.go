package route_test

import (
	"testing"
	"time"
)

func TestALiveSourceAtAnUnlistedRelayHoldsBackTheEnd(t *testing.T) {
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
	m.at("n").Finish(m.Now(), "c", "backup")
	if m.Run(5 * time.Second); m.at("o").FinishedAt("c").IsZero() {
		t.Error("both sources have finished, and o holds back the end")
	}
}

func TestARemovedRelaysSourceHoldsBackNoEndOnceItIsOutOfReach(t *testing.T) {
	m := start(t, "a-o-x")
	m.admit("ox", "aox")
	m.admit("a", "ao")
	m.Publish(m.source("main@a"))
	m.Publish(m.source("backup@x"))
	m.Run(5 * time.Second)
	m.at("a").Finish(m.Now(), "c", "main")
	m.Host("x").Crash()
	if m.Run(10 * time.Second); m.at("a").FinishedAt("c").IsZero() || m.at("a").Lost("c") {
		t.Error("a holds back the end")
	}
}
