package route_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/status"
)

// admit gives some relays a mesh file that lists others. Each has a name of one letter.
func (m mesh) admit(at, listed string) {
	for _, relay := range at {
		m.at(string(relay)).Admit(m.Now(), strings.Split(listed, ""))
	}
	m.Run(2 * time.Second)
	for _, relay := range at {
		m.at(string(relay)).Ready(m.Now())
	}
}

func (m mesh) takeAt(relay, source string, stamp uint64) {
	m.t.Helper()
	if _, err := m.at(relay).Take(m.Now(), route.Take{Channel: "c", Source: source, Holder: "an operator", Version: 1<<40 + stamp}); err != nil {
		m.t.Fatal(err)
	}
	m.Run(time.Second)
}

func (m mesh) expectTaken(at, source string) {
	m.t.Helper()
	for _, relay := range at {
		if got := m.at(string(relay)).TakeOf("c").Source; got != source {
			m.t.Fatalf("%c has taken %q, want %q", relay, got, source)
		}
	}
}

// outliveAListedSource has a removed relay carry on under the name of a listed source that is lost, and finish.
// It returns the last word of that name.
func outliveAListedSource(t *testing.T) route.Word {
	m := start(t, "a-o-x-p-b o-b:9", "main@b", "stray@x")
	m.expect(m.at("a").Routes("c"), "stray a-o-x", "main a-o-x-p-b")
	m.admit("ab", "abop")
	m.expect(m.at("a").Plan("c"), "main a-o-b")
	m.Publish(m.source("main@x"))
	m.Run(time.Second)
	m.Withdraw(m.source("main@b"))
	m.Run(time.Second)
	m.at("x").Finish(m.Now(), "c", "main")
	m.Run(time.Second)
	m.expect(m.at("a").Routes("c"))
	return m.at("a").Words("c")[0]
}

func TestARemovedRelayIsNeitherASourceNorAPath(t *testing.T) {
	if w := outliveAListedSource(t); w.Ingress != "b" || w.Fate == route.Finished {
		t.Errorf("the removed relay has had the last word: %+v", w)
	}
}

func TestARemovedRelayHidesNoLastWordOfAListedSource(t *testing.T) {
	knownbug.Always(t, `its last word was missed: .*Ingress:b Fate:2 `)
	if w := outliveAListedSource(t); w.Ingress != "b" || w.Fate != route.Lost {
		t.Errorf("its last word was missed: %+v", w)
	}
}

func TestARelayWithAnOldFilePassesOnWhatANewRelaySays(t *testing.T) {
	m := start(t, "a-o-b-n")
	m.admit("abn", "abno")
	m.admit("o", "abo")
	m.Publish(m.source("main@n"))
	m.takeAt("n", "main", 1)
	m.expect(m.at("a").Routes("c"), "main a-o-b-n")
	m.expectTaken("a", "main")
	m.expectTaken("o", "")
	m.admit("o", "abno")
	m.expect(m.at("o").Routes("c"), "main o-b-n")
	m.expectTaken("o", "main")
}

func TestOnlyTakesFromBeforeARelaysRemovalCount(t *testing.T) {
	m := start(t, "a-b-o-x a-o", "main@a", "backup@b", "stray@x")
	restart := func(relay string) {
		m.Host(relay).Crash()
		m.Run(time.Second)
		m.Host(relay).Start()
		m.admit(relay, "abo")
	}
	m.takeAt("x", "backup", 1)
	m.admit("ab", "abo")
	m.takeAt("x", "stray", 2)
	m.expectTaken("ab", "backup")
	m.at("a").Recall(m.Now(), m.at("o").TakeOf("c"))
	m.expectTaken("a", "backup")
	restart("a")
	m.expectTaken("ab", "backup")
	m.takeAt("a", "main", 3)
	m.expectTaken("abo", "main")
}

func TestRelaysWithOtherChartersAreNamedWhileTheyAreInReach(t *testing.T) {
	m := start(t, "a-b-o")
	for relay, digest := range map[string]string{"a": "new", "b": "new", "o": "old"} {
		m.at(relay).SetCharter(m.Now(), digest)
	}
	m.Run(time.Second)
	if a, o := m.at("a").Dissenters(), m.at("o").Dissenters(); !slices.Equal(a, []string{"o"}) || !slices.Equal(o, []string{"a", "b"}) {
		t.Errorf("a names %q, and o %q", a, o)
	}
	m.Host("o").Crash()
	if m.Run(2 * time.Second); len(m.at("a").Dissenters()) > 0 {
		t.Error("the difference outlives the relay")
	}
}

func TestAShunnedPeerHasNoWordOnTakesOrFailures(t *testing.T) {
	m := start(t, "b-a-x", "main@a", "backup@b")
	m.admit("ab", "ab")
	var forged status.Choices
	forged.Takes = []route.Take{{Channel: "c", Source: "backup", Holder: "an operator", Relay: "a", Version: 1 << 40}}
	forged.Failures = []route.Failure{{Channel: "d", Source: "main", Place: 1}}
	for _, listed := range []string{"abx", "bx"} { // with the second, it vouches for the take
		m.at("x").Restore(m.Now(), forged)
		m.admit("x", listed)
		if got := m.at("a").Choices(); len(got.Takes)+len(got.Failures) > 0 {
			t.Fatalf("the gateway has taken its word for %+v", got)
		}
	}
}
