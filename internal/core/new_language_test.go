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
