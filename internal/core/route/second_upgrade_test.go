package route_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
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
		knownbug.Always(t, "the take is of main")
		m := start(t, "a-b")
		m.take(t, "b", "backup", 1)
		m.take(t, "a", "main", stamp)
		upgradeAgain(t, m, m.at("a").Choices())
	})
	t.Run("the files differ/version 5 at b", func(t *testing.T) {
		knownbug.Always(t, "the take is of main")
		m := start(t, "a-b")
		m.take(t, "a", "backup", stamp)
		older := m.at("a").Choices()
		m.take(t, "a", "main", stamp+60_000)
		upgradeAgain(t, m, older, m.at("a").Choices())
	})
}
