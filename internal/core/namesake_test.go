package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
)

func TestASourceThatOutlivesItsNamesakeAndCrashesHasNotEnded(t *testing.T) {
	m := pair(t)
	first, s := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {declared: true}}), m.watch("edge", "news", "video")
	m.run(5 * time.Second)
	second := m.encode("in2", "news", "main", 0, map[string]*encoded{"video": {declared: true}})
	m.run(5 * time.Second)
	second.leave(true)
	m.run(3 * time.Second)
	first.leave(false)
	if m.run(12 * time.Second); s.now != contract.Unavailable {
		t.Errorf("signals: %v", s.signals)
	}
}
