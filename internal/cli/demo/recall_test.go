package demo

import (
	"io"
	"testing"

	"github.com/hitless/hitless/internal/check/meshtest"
)

func TestViewersAreBackAtTheirRelayBeforeItCrashesAgain(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	m := meshtest.New(t, "edge1-edge2")
	m.StartAll()
	m.Exec("main", m.Command("publish", "--synthetic", "--group", "1s", "--relay", m.Relay("edge2").URL(), "--source", "main", channel))
	m.WaitRoutes("edge1", channel, 1)
	a := gather(channel, checkSynthetic, io.Discard, m.Relay("edge1"), m.Relay("edge2"))
	defer a.leave()
	check(a.settle(t.Context()))
	m.Relay("edge1").Kill()
	check(a.await(t.Context(), groupsAFault))
	m.Restart("edge1")
	check(a.recall(t.Context()))
	if a.setRecalling(true) {
		t.Error("edge1 still lacks its viewers")
	}
}
