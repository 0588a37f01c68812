package route_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/status"
)

func TestATakeThatFollowedARollbackOutranksEveryFile(t *testing.T) {
	const stamp = 1_800_000_000_000
	// b takes backup in a mesh that has forgotten everything, and a then starts with each file in turn.
	upgradeAgain := func(t *testing.T, m mesh, files ...status.Choices) {
		m.Host("a").Crash()
		m.Host("b").Crash()
		m.Host("b").Start()
		m.take(t, "b", "backup", 1)
		for _, saved := range files {
			m.Host("a").Start()
			m.at("a").Load(m.Now(), saved)
			m.Run(5 * time.Second)
			m.Host("a").Crash()
		}
		if got := m.at("b").TakeOf("c").Source; got != "backup" {
			t.Errorf("the take is of %s", got)
		}
	}
	t.Run("it repeats an earlier one/version 5 at b", func(t *testing.T) {
		m := start(t, "a-b")
		m.take(t, "b", "backup", 1)
		m.take(t, "a", "main", stamp)
		upgradeAgain(t, m, m.at("a").Choices())
	})
	t.Run("the files differ/version 5 at b", func(t *testing.T) {
		m := start(t, "a-b")
		m.take(t, "a", "backup", stamp)
		older := m.at("a").Choices()
		m.take(t, "a", "main", stamp+60_000)
		upgradeAgain(t, m, older, m.at("a").Choices())
	})
	t.Run("it comes by way of a relay with no file/version 5 at c", func(t *testing.T) {
		m := start(t, "a-b b-c")
		m.take(t, "a", "main", stamp)
		saved := m.at("a").Choices()
		for _, relay := range []string{"a", "b", "c"} {
			m.Host(relay).Crash()
		}
		m.Host("c").Start()
		m.take(t, "c", "backup", 1)
		m.Host("b").Start()
		m.Run(5 * time.Second)
		m.Host("a").Start()
		m.at("a").Load(m.Now(), saved)
		m.Run(5 * time.Second)
		if a, c := m.at("a").TakeOf("c"), m.at("c").TakeOf("c"); a.Source != "backup" || a != c {
			t.Errorf("the relays have %+v and %+v", a, c)
		}
	})
}

func TestAFileOutranksEveryNumberedTakeOfItsOwnSeries(t *testing.T) {
	t.Run("version 5 at b", func(t *testing.T) {
		m := start(t, "a-b")
		m.take(t, "b", "main", 1)
		m.whileApart("a", "b", func() {
			m.take(t, "a", "slate", 2)
			m.take(t, "a", "backup", 1_800_000_000_000)
			saved := m.at("a").Choices()
			m.Host("a").Crash()
			m.Host("a").Start()
			m.at("a").Load(m.Now(), saved)
		})
		if m.Run(5 * time.Second); m.at("b").TakeOf("c").Source != "backup" {
			t.Errorf("the take is %+v", m.at("b").TakeOf("c"))
		}
	})
}
