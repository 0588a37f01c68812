package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
)

func TestNewViewersHaveSoundAfterTheOnlySourceChangesItsLanguage(t *testing.T) {
	m := pair(t)
	main := m.speak("in1", "main", 0, "deu")
	m.run(10 * time.Second)
	main.leave(false)
	m.speak("in1", "main", 0, "eng")
	m.run(time.Minute)
	listing := m.view(catalog.Track, 0)
	m.run(5 * time.Second)
	sound := listing.catalog(t).Audio
	if _, listed := sound.Renditions[sound.MainTrack()]; !listed {
		t.Errorf("players start with %q, which no source has", sound.MainTrack())
	}
}

func TestANewViewerOfANameGetsItsNewLanguageSoon(t *testing.T) {
	m := pair(t)
	main := m.speak("in1", "main", 0, "eng")
	m.run(10 * time.Second)
	main.relabel("deu")
	m.run(time.Minute)
	s := m.watch("edge", "news", "audio")
	m.run(10 * time.Second)
	s.wantHeard(t, "deu")
}

func TestANameIsKeptForAMinuteAndThenFreedAtEveryRelay(t *testing.T) {
	m := pair(t)
	main, backup := m.speak("in1", "main", 0, "eng"), m.speak("in2", "backup", 100, "eng")
	m.run(10 * time.Second)
	main.relabel("deu")
	m.run(2 * time.Minute)
	backup.relabel("deu")
	m.run(45 * time.Second)
	early := m.watch("edge", "news", "audio")
	m.run(10 * time.Second)
	early.wantHeard(t)
	m.run(7 * time.Second)
	for _, at := range []string{"in1", "in2", "edge"} {
		s := m.watch(at, "news", "audio")
		m.run(5 * time.Second)
		s.wantHeard(t, "deu")
	}
}
