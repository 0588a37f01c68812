package route_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestAPublishersTakeThatFollowedARollbackOutranksTheFile(t *testing.T) {
	knownbug.Always(t, "the take is of main")
	m := start(t, "a-b")
	m.take(t, "a", "main", 1_800_000_000_000)
	saved := m.at("a").Choices()
	m.Host("a").Crash()
	m.Host("b").Crash()
	m.Host("b").Start()
	m.take(t, "b", "backup", 1)
	kept := m.at("b").TakeOf("c")
	m.Host("b").Crash()
	m.Host("a").Start()
	m.at("a").Load(m.Now(), saved)
	m.at("a").Recall(m.Now(), kept)
	if got := m.at("a").TakeOf("c").Source; got != "backup" {
		t.Errorf("the take is of %s", got)
	}
}
