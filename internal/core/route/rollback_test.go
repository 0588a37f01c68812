package route_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/route"
)

func (m mesh) take(t *testing.T, relay, source string, version uint64) {
	t.Helper()
	k := route.Take{Channel: "c", Source: source, Holder: "alice", Version: version}
	if version == 1 { // as at a relay of protocol version 5
		k.Series = uint64(m.Now().UnixNano())
	}
	if _, err := m.at(relay).Take(m.Now(), k); err != nil {
		t.Fatal(err)
	}
	m.Run(time.Second)
}

func TestASavedTakeAndOneThatAnOlderRelayNumbered(t *testing.T) {
	const stamp = 1_800_000_000_000
	expect := func(t *testing.T, m mesh, want string) {
		t.Helper()
		m.Run(5 * time.Second)
		if a, b := m.at("a").TakeOf("c"), m.at("b").TakeOf("c"); a.Source != want || b != a {
			t.Errorf("the relays have %+v and %+v, want %s", a, b, want)
		}
	}
	t.Run("after a rollback/version 5 at b", func(t *testing.T) {
		m := start(t, "a-b")
		m.take(t, "a", "backup", stamp)
		saved := m.at("a").Choices()
		m.Host("a").Crash()
		m.Host("b").Crash()
		m.Host("b").Start()
		m.take(t, "b", "main", 1)
		m.Host("a").Start()
		m.at("a").Load(m.Now(), saved)
		expect(t, m, "main")
	})
	t.Run("before a cut/version 5 at b", func(t *testing.T) {
		m := start(t, "a-b")
		m.take(t, "b", "main", 1)
		m.whileApart("a", "b", func() {
			m.take(t, "a", "backup", stamp)
			saved := m.at("a").Choices()
			m.Host("a").Crash()
			m.Host("a").Start()
			m.at("a").Load(m.Now(), saved)
		})
		expect(t, m, "backup")
	})
}
