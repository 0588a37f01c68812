package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/cuetest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/scte35"
)

// eventful returns a pair's mesh whose channel has video, cues and captions.
func eventful(t *testing.T) *mesh {
	m := pair(t)
	m.giveEntry(lineup.Entry{Tracks: []lineup.Track{
		{Name: "video", Kind: lineup.Video}, {Name: catalog.CueTrack, Kind: lineup.Events}, {Name: "captions", Kind: lineup.Events},
	}})
	return m
}

// airPair connects two sources. The standby's video is numbered so many groups ahead.
func (m *mesh) airPair(ahead int) (main, backup *encoder) {
	main = m.airVideo("in1", "main", 0, programme{declared: byLibrary})
	m.run(6 * time.Second)
	backup = m.airVideo("in2", "backup", 100, programme{declared: byLibrary, ahead: ahead})
	m.run(6 * time.Second)
	return main, backup
}

// say sends a group of one frame.
func (e *encoder) say(track string, seq media.Seq, stamp int64, payload []byte) {
	e.Info(track, media.Info{Timescale: 90000})
	e.Begin(e.m.now, track, seq)
	e.Frame(e.m.now, track, seq, media.AppendFrame(nil, stamp, payload))
	e.End(e.m.now, track, seq)
}

func (e *encoder) caption(seq media.Seq, text string) { e.say("captions", seq, 0, []byte(text)) }

// cue sends the start of a break at some second, as the source's nth cue for that time.
func (e *encoder) cue(id uint32, second, nth int64) {
	e.say(catalog.CueTrack, media.Seq(second*90000+nth), second*90000, cuetest.Break(id, second*90000))
}

// story returns what a viewer was given: captions, the ids of cues, and nothing for other signals than "renumbered".
func (s *screen) story() string {
	var words []string
	for _, g := range s.groups {
		_, payload, _ := g.Frames[0].Split()
		if c, err := scte35.Parse(payload); err == nil {
			if payload = fmt.Append(nil, c.Events[0].ID.Number); c.OnlyCancels() {
				payload = append(payload, "-cancelled"...)
			}
		}
		words = append(words, string(payload))
	}
	return strings.Join(words, " ")
}

func (s *screen) told(signal string) bool {
	return slices.ContainsFunc(s.signals, func(line string) bool { return strings.Contains(line, " "+signal+" ") })
}

// wantStory also demands rising numbers.
func (s *screen) wantStory(t *testing.T, want string) {
	t.Helper()
	if got := s.story(); got != want || s.told("renumbered") {
		t.Errorf("the viewer got %q, want %q; signals: %v", got, want, s.signals)
	}
	for i := 1; i < len(s.groups); i++ {
		if s.groups[i].Seq <= s.groups[i-1].Seq {
			t.Errorf("group %d follows %d", s.groups[i].Seq, s.groups[i-1].Seq)
		}
	}
}

// withAndWithoutVideo runs a test at an edge where somebody watches the pictures, and at one where nobody does.
func withAndWithoutVideo(t *testing.T, test func(*testing.T, *mesh)) {
	for _, watched := range []bool{true, false} {
		t.Run(fmt.Sprint("video watched: ", watched), func(t *testing.T) {
			m := eventful(t)
			if watched {
				m.view("video", media.DefaultBudget)
			}
			test(t, m)
		})
	}
}

func TestACueWaitsForAnEarlierOneThatIsUnfinished(t *testing.T) {
	m := eventful(t)
	s := m.view(catalog.CueTrack, media.DefaultBudget)
	main, _ := m.airPair(0)
	main.cue(1, 10, 0)
	m.run(time.Second)
	main.Begin(m.now, catalog.CueTrack, 11*90000)
	main.Frame(m.now, catalog.CueTrack, 11*90000, media.AppendFrame(nil, 11*90000, cuetest.Break(2, 11*90000)))
	main.cue(3, 11, 1)
	m.run(50 * time.Millisecond)
	main.End(m.now, catalog.CueTrack, 11*90000)
	m.run(50 * time.Millisecond)
	s.wantStory(t, "1 2 3")
}

func TestACueThatWasOvertakenForLongIsStillDelivered(t *testing.T) {
	m := eventful(t)
	s := m.view(catalog.CueTrack, media.DefaultBudget)
	main, _ := m.airPair(0)
	main.cue(2, 11, 0)
	m.run(200 * time.Millisecond)
	main.cue(1, 10, 0)
	m.run(50 * time.Millisecond)
	s.wantStory(t, "2 1")
}

func TestEachCueComesOnceWhicheverSourceMissedOne(t *testing.T) {
	for name, test := range map[string]struct {
		send func(m *mesh, main, backup *encoder)
		want string
	}{
		"the standby missed the first of two, and is ahead": {want: "1 2", send: func(m *mesh, main, backup *encoder) {
			backup.cue(2, 10, 0)
			m.run(50 * time.Millisecond)
			main.cue(1, 10, 0)
			main.cue(2, 10, 1)
		}},
		"the main source missed the first of two": {want: "2 1", send: func(m *mesh, main, backup *encoder) {
			main.cue(2, 10, 0)
			m.run(300 * time.Millisecond)
			backup.cue(1, 10, 0)
			backup.cue(2, 10, 1)
		}},
		"the main source missed one just before another": {want: "1 2", send: func(m *mesh, main, backup *encoder) {
			backup.cue(1, 10, 0)
			m.run(100 * time.Millisecond)
			main.cue(2, 11, 0)
			backup.cue(2, 11, 0)
		}},
		"the standby missed a cancellation": {want: "1-cancelled 1", send: func(m *mesh, main, backup *encoder) {
			main.say(catalog.CueTrack, 900000, 900000, cuetest.Cancel(1))
			m.run(300 * time.Millisecond)
			backup.cue(1, 10, 0)
			m.run(time.Second)
			backup.cue(1, 11, 0) // the id is free again
		}},
		"it missed one, and is ahead": {want: "1 1-cancelled", send: func(m *mesh, main, backup *encoder) {
			backup.cue(1, 10, 0)
			m.run(300 * time.Millisecond)
			main.say(catalog.CueTrack, 900000, 900000, cuetest.Cancel(1))
		}},
		"the standby's shift is an estimate": {want: "1", send: func(m *mesh, main, backup *encoder) {
			main.cue(1, 10, 0)
			m.run(time.Second)
			backup.say(catalog.CueTrack, 11*90000, 11*90000, cuetest.Break(1, 10*90000))
		}},
		"they saw different repeats of an immediate one": {want: "1", send: func(m *mesh, main, backup *encoder) {
			main.say(catalog.CueTrack, 900000, 900000, cuetest.BreakNow(1))
			m.run(2 * time.Second)
			main.leave(false)
			backup.say(catalog.CueTrack, 1080000, 1080000, cuetest.BreakNow(1))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			withAndWithoutVideo(t, func(t *testing.T, m *mesh) {
				s := m.view(catalog.CueTrack, media.DefaultBudget)
				main, backup := m.airPair(0)
				test.send(m, main, backup)
				m.run(250 * time.Millisecond) // half of a cue's lead on its picture
				s.wantStory(t, test.want)
				m.run(20 * time.Second)
				if s.wantStory(t, test.want); len(s.signals) > 0 {
					t.Errorf("signals: %v", s.signals)
				}
			})
		})
	}
}

func TestAMisalignedStandbysCuesAreNotUsed(t *testing.T) {
	withAndWithoutVideo(t, func(t *testing.T, m *mesh) {
		s := m.view(catalog.CueTrack, media.DefaultBudget)
		main, backup := m.airPair(45)
		backup.cue(76, 95, 0)
		m.run(3 * time.Second)
		main.cue(1, 8, 0)
		m.run(3 * time.Second)
		backup.cue(77, 101, 0)
		m.run(3 * time.Second)
		main.cue(2, 14, 0)
		m.run(100 * time.Millisecond)
		s.wantStory(t, "1 2")
	})
}

func TestCuesGoOnWhenTheirChannelsTimesGoBack(t *testing.T) {
	withAndWithoutVideo(t, func(t *testing.T, m *mesh) {
		s := m.view(catalog.CueTrack, media.DefaultBudget)
		main := m.airVideo("in1", "main", 0, programme{declared: byLibrary, ahead: 1800})
		m.run(10 * time.Second)
		main.cue(1, 3610, 0)
		m.run(time.Second)
		main.leave(false)
		main = m.airVideo("in2", "main", 0, programme{declared: byLibrary})
		for id := range uint32(3) {
			m.run(12 * time.Second)
			main.cue(2+id, 23+12*int64(id), 0)
		}
		m.run(100 * time.Millisecond)
		s.wantStory(t, "1 2 3 4")
	})
}

func TestEventsGoOnWhenTheirCountRestarts(t *testing.T) {
	withAndWithoutVideo(t, func(t *testing.T, m *mesh) {
		s := m.view("captions", media.DefaultBudget)
		for _, text := range []string{"old", "old", "new"} { // the second connection only sends it again
			main := m.airVideo("in1", "main", 0, programme{declared: byLibrary})
			m.run(5 * time.Second)
			main.caption(0, text)
			m.run(100 * time.Millisecond)
		}
		s.wantStory(t, "old new")
	})
}

func TestEventsThatEachSourceCountsItsOwnWayComeFromTheLead(t *testing.T) {
	for _, counts := range [][2]media.Seq{{0, 100}, {100, 0}} {
		withAndWithoutVideo(t, func(t *testing.T, m *mesh) {
			s := m.view("captions", media.DefaultBudget)
			main, backup := m.airPair(0)
			for n, text := range strings.Fields("a b c d") {
				backup.caption(counts[1]+media.Seq(n), text)
				m.run(50 * time.Millisecond)
				main.caption(counts[0]+media.Seq(n), text)
				if m.run(time.Second); text == "b" {
					main.leave(false)
				}
				m.run(time.Second)
			}
			s.wantStory(t, "a b c d")
		})
	}
}

func TestEventsOfSourcesWhoseCountsOverlapComeOnceEach(t *testing.T) {
	for _, counts := range [][2]media.Seq{{0, 1}, {0, 2}, {1, 0}, {3, 0}} {
		for _, apart := range []time.Duration{400 * time.Millisecond, 1500 * time.Millisecond} {
			t.Run(fmt.Sprint(counts, apart), func(t *testing.T) {
				withAndWithoutVideo(t, func(t *testing.T, m *mesh) {
					const story = "a b c d e f g h i j"
					s := m.view("captions", media.DefaultBudget)
					main, backup := m.airPair(0)
					for n, text := range strings.Fields(story) {
						backup.caption(counts[1]+media.Seq(n), text)
						if m.run(50 * time.Millisecond); n < 5 {
							main.caption(counts[0]+media.Seq(n), text)
						}
						if m.run(apart / 2); n == 4 {
							main.leave(false)
						}
						m.run(apart / 2)
					}
					s.wantStory(t, story)
				})
			})
		}
	}
}

func TestCaptionsThatAreWordedAndCountedApartSurviveAFailover(t *testing.T) {
	m := eventful(t)
	s := m.view("captions", media.DefaultBudget)
	main, backup := m.airPair(0)
	for n, text := range strings.Fields("a b c d e f") {
		if backup.caption(media.Seq(n), strings.ToUpper(text)); n < 3 {
			main.caption(media.Seq(2+n), text)
		}
		if m.run(time.Second); n == 2 {
			main.leave(false)
		}
		m.run(time.Second)
	}
	s.wantStory(t, "a b c D E F")
}

func TestATrackOfEventsIsAvailableAgainWhenItsSourceIs(t *testing.T) {
	m := eventful(t)
	s := m.view(catalog.CueTrack, media.DefaultBudget)
	m.airVideo("in1", "main", 0, programme{declared: byLibrary, sent: heldUp(30*time.Second, 45*time.Second)})
	if m.run(50*time.Second - m.clock()); !s.told("unavailable") || s.now != contract.Flowing {
		t.Errorf("signals: %v", s.signals)
	}
}

func (e *encoder) score(n int) { e.say(catalog.Track, media.Seq(n), 0, fmt.Append(nil, n)) }

func TestStateLeavesASourceThatHasStalled(t *testing.T) {
	for _, also := range []string{"video", "captions", "a viewer of video who left", "sound that only it has"} {
		t.Run(also, func(t *testing.T) {
			m := eventful(t)
			s, video := m.view(catalog.Track, 0), m.view("video", media.DefaultBudget)
			main, backup := m.airPair(0)
			main.score(0)
			backup.score(0)
			switch also {
			case "captions":
				m.view("captions", media.DefaultBudget)
				m.run(time.Second)
				main.caption(0, "hello")
			case "a viewer of video who left":
				video.watch.Close(m.now)
			case "sound that only it has":
				main.air("audio", programme{declared: byLibrary})
				m.view("audio", media.DefaultBudget)
			}
			m.run(7 * time.Second)
			main.gone = true
			backup.score(1)
			m.run(3 * time.Second)
			s.wantStory(t, "0 1")
		})
	}
}

func TestStateDoesNotGoBackToAStandbyThatTrails(t *testing.T) {
	for phase := range 20 {
		withAndWithoutVideo(t, func(t *testing.T, m *mesh) {
			s := m.view(catalog.Track, 0)
			main, backup := m.airPair(0)
			for n := range 60 {
				main.score(n + 104)
				backup.score(n + 100)
				if m.run(100 * time.Millisecond); n == 10+phase {
					main.leave(false)
				}
			}
			if scores := strings.Fields(s.story()); !slices.IsSorted(scores) || s.text() != "159" {
				t.Errorf("the viewer got %v", scores)
			}
		})
	}
}

func TestStateDoesNotOutliveItsProgramme(t *testing.T) {
	m := eventful(t)
	s := m.view(catalog.Track, 0)
	for range 2 {
		main := m.airVideo("in1", "main", 0, programme{declared: byLibrary})
		m.run(3 * time.Second)
		main.score(0)
		m.run(3 * time.Second)
		main.leave(true)
		m.run(10 * time.Second)
	}
	s.wantStory(t, "0 0") // the sink has dropped the first, so the second is news
}

func TestTheFirstViewerGetsAFreshCue(t *testing.T) {
	m := pair(t)
	main := m.airVideo("in1", "main", 0, programme{declared: byLibrary})
	m.run(time.Second)
	main.say(catalog.Track, 0, 0, []byte(`{"video":{"renditions":{"video":{}}},"cues":{"renditions":{"scte35":{}}}}`))
	m.run(5 * time.Second)
	main.cue(1, 10, 0)
	m.run(2 * time.Second)
	s := m.view(catalog.CueTrack, media.DefaultBudget)
	m.run(20 * time.Second)
	if s.wantStory(t, "1"); len(s.signals) > 0 {
		t.Errorf("signals: %v", s.signals)
	}
}

func TestALibrarysTrackMayRestBeforeItsFirstEvent(t *testing.T) {
	m := pair(t)
	main := m.airVideo("in1", "main", 0, programme{declared: byLibrary})
	main.library = true
	m.run(5 * time.Second)
	s := m.view("scores", media.DefaultBudget)
	m.run(100 * time.Millisecond)
	main.Info("scores", media.Info{Timescale: 1000})
	if m.run(20 * time.Second); len(s.signals) > 0 {
		t.Errorf("signals: %v", s.signals)
	}
}

func TestAQuietLinkToTheStandbyCutsOffNoEventsThatHaveYetToBegin(t *testing.T) {
	m := eventful(t)
	m.airPair(0)
	s := m.view(catalog.CueTrack, media.DefaultBudget)
	for _, quiet := range []bool{false, true, false} {
		m.at("edge").Feeds.LinkQuiet("in2", quiet)
		m.run(3 * time.Second)
	}
	if len(s.signals) > 0 {
		t.Errorf("signals: %v", s.signals)
	}
}
