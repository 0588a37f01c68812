package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
)

func TestAStandbysOwnNameForALanguageIsNeverListed(t *testing.T) {
	m := pair(t)
	m.speak("in1", "main", 0, "eng", "audio-deu=deu")
	listing := m.view(catalog.Track, 0)
	m.run(5 * time.Second)
	m.speak("in2", "backup", 100, "deu", "audio-eng=eng")
	m.run(10 * time.Second)
	for _, g := range listing.groups {
		_, text, _ := g.Frames[0].Split()
		c, err := catalog.Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		if _, listed := c.Audio.Renditions["audio-eng"]; listed {
			t.Errorf("catalog %d lists English twice: %s", g.Seq, text)
		}
	}
}
