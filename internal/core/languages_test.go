package core_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// speaker is a source of sound tracks. The payloads of each begin with the label that it has at the time.
type speaker struct {
	*encoder
	labels   map[string]string // by track, such as "eng" or "eng description"
	catalogs media.Seq
	payload  func(label string) string
}

// soundTrack names the i-th "audio", "audio1" and so on, unless it is given as NAME=LABEL.
func soundTrack(i int, given string) (track, label string) {
	if track, label, named := strings.Cut(given, "="); named {
		return track, label
	}
	return strings.TrimSuffix(fmt.Sprint("audio", i), "0"), given
}

// speak connects a source with a track for each label.
func (m *mesh) speak(relay, name string, cost uint32, labels ...string) *speaker {
	return m.speakAs(func(label string) string { return label }, relay, name, cost, labels...)
}

func (m *mesh) speakAs(payload func(label string) string, relay, name string, cost uint32, labels ...string) *speaker {
	s := &speaker{encoder: m.encode(relay, "news", name, cost, nil), labels: map[string]string{}, payload: payload}
	for i, label := range labels {
		track, label := soundTrack(i, label)
		s.labels[track] = payload(label)
		s.air(track, programme{declared: byLibrary, payload: func(int) []byte { return []byte(s.labels[track]) }})
	}
	m.run(50 * time.Millisecond) // until it has been asked for its catalog
	s.relabel(labels...)
	return s
}

func (s *speaker) relabel(labels ...string) {
	c := catalog.Catalog{Audio: catalog.Section{Renditions: map[string]catalog.Rendition{}}}
	for i, label := range labels {
		track, label := soundTrack(i, label)
		language, role, _ := strings.Cut(label, " ")
		s.labels[track], c.Audio.Renditions[track] = s.payload(label), catalog.Rendition{Codec: "opus", Language: language, Role: role}
	}
	text, _ := c.Frame()
	s.catalogs++
	s.Info(catalog.Track, media.Info{Timescale: 1000})
	s.Begin(s.m.now, catalog.Track, s.catalogs)
	s.Frame(s.m.now, catalog.Track, s.catalogs, media.AppendFrame(nil, 0, text))
	s.End(s.m.now, catalog.Track, s.catalogs)
}

func (s *screen) heard() (heard []string) {
	for _, g := range s.groups {
		for _, f := range g.Frames {
			_, payload, _ := f.Split()
			heard = append(heard, spokenIn(payload))
		}
	}
	return slices.Compact(heard)
}

// wantHeard fails unless all the frames that came had these labels, in this order.
func (s *screen) wantHeard(t *testing.T, labels ...string) {
	t.Helper()
	if heard := s.heard(); !slices.Equal(heard, labels) {
		t.Errorf("the viewer heard %q, want %q", heard, labels)
	}
}

// catalog returns the latest.
func (s *screen) catalog(t *testing.T) *catalog.Catalog {
	t.Helper()
	if len(s.groups) == 0 {
		t.Fatal("no catalog came")
	}
	_, text, _ := s.groups[len(s.groups)-1].Frames[0].Split()
	c, err := catalog.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func (s *screen) listed(t *testing.T) map[string]string {
	t.Helper()
	listed := map[string]string{}
	for name, r := range s.catalog(t).Audio.Renditions {
		listed[name] = r.Language
	}
	return listed
}

// wantListed fails unless the latest catalog gives the tracks these languages.
func (s *screen) wantListed(t *testing.T, want map[string]string) {
	t.Helper()
	if listed := s.listed(t); !maps.Equal(listed, want) {
		t.Errorf("the catalog lists %v, want %v", listed, want)
	}
}

func (n *node) mismatches() (found []string) {
	for _, r := range n.RoutesOf("news") {
		found = append(found, r.Mismatches...)
	}
	return found
}

func TestATrackDoesNotFailBackIntoAnotherLanguageOrRole(t *testing.T) {
	for _, other := range []string{"deu", "eng description"} {
		t.Run(other, func(t *testing.T) {
			m := pair(t)
			m.speak("in2", "backup", 100, "eng")
			early := m.view("audio", media.DefaultBudget)
			m.run(7 * time.Second)
			m.speak("in1", "main", 0, other)
			m.run(10 * time.Second)
			late := m.watch("in1", "news", "audio") // where the other is nearest, and nobody was watching
			m.run(30 * time.Second)
			for _, s := range []*screen{early, late} {
				s.wantHeard(t, "eng")
				s.wantUnbroken(t, 0)
			}
		})
	}
}

func TestViewersKeepTheirLanguageWhereTheStandbyNamesItDifferently(t *testing.T) {
	m := pair(t)
	main := m.speak("in1", "main", 0, "eng", "deu")
	m.run(time.Second)
	m.speak("in2", "backup", 100, "ger", "en")
	english, german, listing := m.view("audio", media.DefaultBudget), m.view("audio1", media.DefaultBudget), m.view(catalog.Track, 0)
	m.run(10 * time.Second)
	main.leave(false)
	m.run(20 * time.Second)
	english.wantHeard(t, "eng", "en")
	english.wantUnbroken(t, 0)
	german.wantHeard(t, "deu", "ger")
	german.wantUnbroken(t, 0)
	listing.wantListed(t, map[string]string{"audio": "en", "audio1": "ger"})
}

func TestALanguageThatTheStandbyLacksIsUnavailableUntilItIsBack(t *testing.T) {
	m := pair(t)
	main := m.speak("in1", "main", 0, "eng", "deu")
	m.run(time.Second)
	m.speak("in2", "backup", 100, "deu")
	english, german, listing := m.view("audio", media.DefaultBudget), m.view("audio1", media.DefaultBudget), m.view(catalog.Track, 0)
	m.run(10 * time.Second)
	main.leave(false)
	m.run(90 * time.Second)
	mover := m.watch("in2", "news", "audio")
	m.run(10 * time.Second)
	german.wantUnbroken(t, 0)
	listing.wantListed(t, map[string]string{"audio1": "deu"})
	for _, n := range m.relays {
		if want := `The track audio is "eng" for viewers, but "deu" from backup`; !slices.Equal(n.mismatches(), []string{want}) {
			t.Errorf("%s has the alarms %q", n.name, n.mismatches())
		}
	}
	for _, s := range []*screen{english, mover} {
		if !strings.Contains(fmt.Sprint(s.signals), "unavailable") {
			t.Errorf("the signals were %v", s.signals)
		}
	}
	m.speak("in1", "main", 0, "eng", "deu")
	m.run(6 * time.Second)
	english.wantHeard(t, "eng")
	mover.wantHeard(t, "eng")
	german.wantHeard(t, "deu")
}

func TestASourceThatChangesItsLanguageIsGivenANewName(t *testing.T) {
	m := pair(t)
	main := m.speak("in1", "main", 0, "eng")
	english, listing := m.view("audio", media.DefaultBudget), m.view(catalog.Track, 0)
	m.run(31990*time.Millisecond - m.clock())
	main.relabel("deu")
	m.run(time.Second)
	listing.wantListed(t, map[string]string{"audio-deu": "deu"})
	german := m.view("audio-deu", media.DefaultBudget)
	m.run(20 * time.Second)
	german.wantUnbroken(t, 0)
	m.run(59990*time.Millisecond - m.clock())
	main.relabel("eng")
	before := len(english.groups)
	if m.run(5 * time.Second); len(english.groups) == before {
		t.Error("English did not come back")
	}
	english.wantHeard(t, "eng")
	german.wantHeard(t, "deu")
}

func TestOnlyTheEndOfAChannelFreesItsNames(t *testing.T) {
	for clean, want := range map[bool][]string{true: {"deu"}, false: nil} {
		m := pair(t)
		main := m.speak("in1", "main", 0, "eng")
		m.run(5 * time.Second)
		main.leave(clean)
		m.run(5 * time.Second)
		m.speak("in1", "main", 0, "deu")
		m.run(time.Second)
		s := m.view("audio", media.DefaultBudget)
		m.run(10 * time.Second)
		s.wantHeard(t, want...)
	}
}

func TestARelayThatComesLaterFindsTheSameNames(t *testing.T) {
	m := newMesh(t, "edge", "in1", "in2")
	m.link("in1", "in2")
	m.speak("in2", "backup", 100, "eng")
	m.run(5 * time.Second)
	m.speak("in1", "main", 0, "deu")
	m.run(15 * time.Minute) // records are renewed
	m.link("edge", "in1")
	m.run(time.Second)
	s := m.view("audio", media.DefaultBudget)
	m.run(10 * time.Second)
	s.wantHeard(t, "eng")
}

func TestTheLineupSaysWhichLanguageANameHas(t *testing.T) {
	m := pair(t)
	m.speak("in1", "main", 0, "deu")
	m.run(5 * time.Second)
	m.speak("in2", "backup", 100, "eng")
	m.run(5 * time.Second)
	m.giveEntry(lineup.Entry{Tracks: []lineup.Track{{Name: "audio", Kind: lineup.Audio, Language: "eng"}}})
	m.run(2 * time.Second)
	s := m.view("audio", media.DefaultBudget)
	m.run(10 * time.Second)
	s.wantHeard(t, "eng")
}

func TestAnEditOfTheLineupThatNoSourceFitsTakesTheSoundFromNobody(t *testing.T) {
	for _, edit := range []lineup.Track{{Name: "audio", Language: "eng"}, {Name: "audio", Role: "commentary"}, {Name: "audio-fra", Language: "spa"}} {
		m := pair(t)
		m.speak("in1", "main", 0, "deu", "audio-fra=fra")
		m.speak("in2", "backup", 100, "deu", "audio-fra=fra")
		m.run(5 * time.Second)
		edit.Kind = lineup.Audio
		m.giveEntry(lineup.Entry{Tracks: []lineup.Track{edit}})
		for _, wait := range []time.Duration{2 * time.Second, 70 * time.Second} { // a name that nobody backs is freed after a minute
			m.run(wait)
			first, second := m.view("audio", media.DefaultBudget), m.view("audio-fra", media.DefaultBudget)
			m.run(10 * time.Second)
			first.wantHeard(t, "deu")
			second.wantHeard(t, "fra")
		}
	}
}

func TestASourceThatStatesNoLanguageStandsInForAny(t *testing.T) {
	m := pair(t)
	main := m.speak("in1", "main", 0, "eng")
	m.speak("in2", "backup", 100, "und")
	s := m.view("audio", media.DefaultBudget)
	m.run(10 * time.Second)
	main.leave(false)
	m.run(10 * time.Second)
	s.wantHeard(t, "eng", "und")
	s.wantUnbroken(t, 0)
}

// A catalog travels on a track of its own, so it can come after the groups that it describes.
func TestAGroupWhoseHeaderHasAnotherLanguageIsNotDelivered(t *testing.T) {
	fragment := func(language string) []byte {
		track, err := fmp4.NewTrack(fmp4.Description{ID: 1, Timescale: 48000, Codec: &codecs.Opus{ChannelCount: 2}, Language: language})
		if err != nil {
			t.Fatal(err)
		}
		header, _ := fmp4.Init(track)
		return fmp4.WithInit(nil, header)
	}
	english, german := string(fragment("eng")), string(fragment("deu"))
	m := pair(t)
	main := m.speak("in1", "main", 0, "eng")
	backup := m.speak("in2", "backup", 100, "eng")
	main.labels["audio"], backup.labels["audio"] = english, english
	s := m.view("audio", media.DefaultBudget)
	m.run(31990*time.Millisecond - m.clock())
	main.labels["audio"] = german
	m.run(3 * time.Second)
	main.relabel("deu")
	m.run(20 * time.Second)
	s.wantHeard(t, english)
	s.wantUnbroken(t, 0)
}

// The main source's claim is younger than the standby's once it has reconnected, or is gone.
func TestARelayThatStartsAfterTheFirstSourceHasLeftLearnsTheNames(t *testing.T) {
	for _, returns := range []bool{true, false} {
		m := newMesh(t, "edge", "in1", "in2")
		m.link("in1", "in2")
		main := m.speak("in1", "main", 0, "eng", "deu")
		m.run(5 * time.Second)
		m.speak("in2", "backup", 100, "deu", "eng")
		m.run(5 * time.Second)
		main.leave(false)
		if m.run(5 * time.Second); returns {
			m.speak("in1", "main", 0, "eng", "deu")
		}
		m.run(5 * time.Second)
		m.link("edge", "in2")
		m.run(time.Second)
		s := m.view("audio", media.DefaultBudget)
		m.run(10 * time.Second)
		s.wantHeard(t, "eng")
		if alarms := m.at("edge").mismatches(); len(alarms) > 0 {
			t.Errorf("both sources have both languages, and the alarms are %q", alarms)
		}
	}
}

func TestEachLanguageIsListedOnceWhateverTheSourcesCallIt(t *testing.T) {
	m := pair(t)
	main := m.speak("in1", "main", 0, "eng", "audio-deu=deu")
	m.run(time.Second)
	m.speak("in2", "backup", 100, "deu", "audio-eng=eng")
	listing := m.view(catalog.Track, 0)
	m.run(5 * time.Second)
	listing.wantListed(t, map[string]string{"audio": "eng", "audio-deu": "deu"})
	main.leave(false)
	m.run(5 * time.Second)
	listing.wantListed(t, map[string]string{"audio": "eng", "audio-deu": "deu"})
}

// The second English track may be a description that its encoder does not mark.
func TestATrackThatItsLabelDoesNotIdentifyHasNoStandIn(t *testing.T) {
	m := pair(t)
	main := m.speak("in1", "main", 0, "eng", "en")
	m.run(time.Second)
	m.speak("in2", "backup", 100, "eng", "deu")
	s := m.view("audio1", media.DefaultBudget)
	m.run(10 * time.Second)
	main.leave(false)
	m.run(10 * time.Second)
	s.wantHeard(t, "en")
}
