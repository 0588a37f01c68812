package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

func TestAPairThatStartsTogetherHasOneMeaningForEachName(t *testing.T) {
	m := pair(t)
	m.cutLink("edge", "in2")
	waiting := []*screen{m.watch("in1", "news", "audio"), m.watch("in2", "news", "audio")}
	m.speak("in2", "backup", 100, "deu", "eng")
	m.speak("in1", "main", 0, "eng", "deu")
	m.run(200 * time.Millisecond)
	m.link("edge", "in2")
	m.run(10 * time.Second)
	for _, s := range waiting {
		s.wantHeard(t, "eng")
	}
}

type outdatedScreen struct {
	*screen
	outdated bool
}

func (s *outdatedScreen) Outdated() { s.outdated = true }

func TestAViewerKeepsItsLanguageWhenAHealGivesItsNameToAnother(t *testing.T) {
	m := pair(t)
	m.cutLink("edge", "in2")
	m.speak("in1", "main", 0, "eng", "deu")
	backup := m.speak("in2", "backup", 100, "deu", "eng")
	m.run(4 * time.Second)
	old := &outdatedScreen{screen: &screen{m: m}}
	if _, err := m.at("in2").Watch(m.now, "news", "audio", media.DefaultBudget, old); err != nil {
		t.Fatal(err)
	}
	m.run(10 * time.Second)
	m.link("edge", "in2")
	m.run(5 * time.Second)
	newcomer, mover := m.watch("in2", "news", "audio"), m.view("audio~in~deu", media.DefaultBudget)
	backup.leave(false)
	m.run(10 * time.Second)
	old.wantHeard(t, "deu")
	old.wantUnbroken(t, 0)
	mover.wantHeard(t, "deu")
	if newcomer.wantHeard(t, "eng"); !old.outdated {
		t.Error("new viewers would still share the German track")
	}
}

func TestTheStandbysRelayRestartsWhileTheMainSourceIsDown(t *testing.T) {
	m := pair(t)
	main := m.speak("in1", "main", 0, "eng", "deu")
	m.run(time.Second)
	backup := m.speak("in2", "backup", 100, "deu", "eng")
	m.run(5 * time.Second)
	main.leave(false)
	m.run(4 * time.Second)
	backup.leave(false)
	m.replaceRelay("in2")
	m.speak("in2", "backup", 100, "deu", "eng")
	s := m.watch("in2", "news", "audio")
	m.link("edge", "in2")
	m.run(10 * time.Second)
	s.wantHeard(t, "eng")
}

func TestAStandbySuppliesALanguageWhateverElseItHas(t *testing.T) {
	for name, labels := range map[string][]string{
		"untagged sound under that name": {"und", "audio-eng=en"},
		"two tracks in that language":    {"deu", "audio-eng=en", "audio-eng1=en-GB"},
	} {
		t.Run(name, func(t *testing.T) {
			m := pair(t)
			main := m.speak("in1", "main", 0, "eng", "audio-deu=deu")
			m.run(time.Second)
			m.speak("in2", "backup", 100, labels...)
			s := m.view("audio", media.DefaultBudget)
			m.run(10 * time.Second)
			main.leave(false)
			m.run(10 * time.Second)
			s.wantHeard(t, "eng", "en")
			s.wantUnbroken(t, 0)
		})
	}
}

func TestTheNextProgrammeHasItsOwnNamesAtOnce(t *testing.T) {
	m := pair(t)
	main, backup := m.speak("in1", "main", 0, "eng"), m.speak("in2", "backup", 100, "eng")
	stayer := m.view("audio", media.DefaultBudget)
	m.run(6 * time.Second)
	main.leave(true)
	backup.leave(true)
	m.run(time.Second)
	m.speak("in2", "main", 0, "deu")
	s := m.watch("in1", "news", "audio")
	m.run(10 * time.Second)
	s.wantHeard(t, "deu")
	stayer.wantHeard(t, "eng", "deu") // it was told of the end in between
}

func TestAStandbysVisitHidesNoTrack(t *testing.T) {
	for name, c := range map[string]struct {
		main, backup, later []string
		want                map[string]string
	}{
		"untagged": {[]string{"", "audio-deu=deu"}, []string{"deu", ""}, nil, map[string]string{"audio": "", "audio-deu": "deu"}},
		"added later": {
			[]string{"eng", "audio-deu=deu"}, []string{"deu", "audio-eng=eng"}, []string{"audio-eng=en"},
			map[string]string{"audio": "eng", "audio-deu": "deu", "audio-eng": "en"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := pair(t)
			main := m.speak("in1", "main", 0, c.main...)
			m.run(3 * time.Second)
			backup := m.speak("in2", "backup", 100, c.backup...)
			m.run(5 * time.Second)
			backup.leave(true)
			m.run(3 * time.Second)
			main.relabel(append(c.main, c.later...)...)
			listing := m.view(catalog.Track, 0)
			m.run(5 * time.Second)
			listing.wantListed(t, c.want)
		})
	}
}

func TestANameWhoseLanguageIsGoneForGoodIsFreedForNewViewers(t *testing.T) {
	m := pair(t)
	main, backup := m.speak("in1", "main", 0, "eng"), m.speak("in2", "backup", 100, "eng")
	old := m.view("audio", media.DefaultBudget)
	m.run(31990*time.Millisecond - m.clock())
	main.relabel("deu")
	backup.relabel("deu")
	m.run(11 * time.Minute)
	newcomer, listing := m.view("audio", media.DefaultBudget), m.view(catalog.Track, 0)
	m.run(6 * time.Second)
	old.wantHeard(t, "eng")
	newcomer.wantHeard(t, "deu")
	if c := listing.catalog(t); len(c.Audio.Renditions) != 1 || c.Audio.Renditions[c.Audio.MainTrack()].Language != "deu" {
		t.Errorf("the catalog has %+v", c.Audio)
	}
}

func TestTheCatalogNamesTheMainSound(t *testing.T) {
	wantMain := func(m *mesh, want catalog.Main) {
		t.Helper()
		listing := m.view(catalog.Track, 0)
		m.run(5 * time.Second)
		if got := listing.catalog(t).Audio.Main; got != want {
			t.Errorf("the main sound is %v, want %v", got, want)
		}
		listing.watch.Close(m.now)
	}
	m := pair(t)
	main := m.speak("in1", "main", 0, "eng", "audio-deu=deu")
	m.speak("in2", "backup", 100, "deu")
	wantMain(m, catalog.Main{}) // it is the first
	main.leave(false)
	wantMain(m, catalog.Main{Track: "audio", Language: "eng"})

	m = pair(t)
	m.giveEntry(lineup.Entry{Tracks: []lineup.Track{
		{Name: "audio-eng", Kind: lineup.Audio, Language: "eng"}, {Name: "audio-deu", Kind: lineup.Audio, Language: "deu"},
	}})
	m.speak("in1", "main", 0, "eng", "audio-deu=deu")
	wantMain(m, catalog.Main{Track: "audio-eng", Language: "eng"})
}

// Nothing in such a source's groups tells their language.
func TestAStockSourceThatChangesItsLanguageBeforeItsCatalog(t *testing.T) {
	knownbug.Always(t, `the viewer heard \["eng" "deu"\], want \["eng"\]`)
	m := pair(t)
	main := m.speak("in1", "main", 0, "eng")
	s := m.view("audio", media.DefaultBudget)
	m.run(31990*time.Millisecond - m.clock())
	main.labels["audio"] = "deu"
	m.run(3 * time.Second)
	main.relabel("deu")
	m.run(5 * time.Second)
	s.wantHeard(t, "eng")
}

// An ingress takes any track that its source's catalog lacks for one of events.
func TestSoundThatTheStandbyLacksDoesNotPassForEvents(t *testing.T) {
	m := pair(t)
	main := m.speakWithHeaders("in1", "main", 0, "eng", "audio-deu=deu")
	m.speakWithHeaders("in2", "backup", 100, "deu")
	m.run(30100*time.Millisecond - m.clock())
	main.leave(false)
	m.run(200 * time.Millisecond)
	s := &screen{m: m}
	if _, err := m.at("in1").Watch(m.now, "news", "audio", 16*time.Second, s); err != nil {
		t.Fatal(err)
	}
	m.run(400 * time.Millisecond)
	m.encode("in1", "news", "main", 0, nil) // its encoder has yet to start
	m.run(time.Second)
	m.speakWithHeaders("in1", "main", 0, "eng", "audio-deu=deu")
	m.run(5 * time.Second)
	if s.wantHeard(t, "eng"); slices.ContainsFunc(s.scales, func(scale uint64) bool { return scale != 90000 }) {
		t.Errorf("the groups came with the timescales %v", s.scales)
	}
}

func TestNewViewersStartWithTheLanguageThatALoneSourceHasTurnedTo(t *testing.T) {
	m := pair(t)
	main := m.speak("in1", "main", 0, "eng")
	listing := m.view(catalog.Track, 0)
	for _, labels := range [][]string{{"deu"}, {"deu", "audio-eng=eng"}} {
		m.run(5 * time.Second)
		main.relabel(labels...)
		m.run(5 * time.Second)
		_, want := soundTrack(0, labels[len(labels)-1])
		if c := listing.catalog(t); c.Audio.Renditions[c.Audio.MainTrack()].Language != want {
			t.Errorf("the catalog has %+v, want %s as its main sound", c.Audio, want)
		}
	}
}

func TestALostStandbyHoldsNoLanguageThatTheMainSourceHasDropped(t *testing.T) {
	m := pair(t)
	main, backup := m.speak("in1", "main", 0, "eng"), m.speak("in2", "backup", 100, "eng")
	listing := m.view(catalog.Track, 0)
	m.run(5 * time.Second)
	backup.leave(false)
	main.relabel("deu")
	m.run(5 * time.Second)
	if c := listing.catalog(t); c.Audio.Renditions[c.Audio.MainTrack()].Language != "deu" {
		t.Errorf("the catalog has %+v", c.Audio)
	}
}
