package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// camera is a source whose publisher judges its groups. Its fields are what the picture and the sound are from now on.
type camera struct {
	*encoder
	picture, sound media.Content
	qp             uint8
}

// looks returns the payloads of a track whose groups have whatever content is set as they begin.
func (c *camera) looks(content *media.Content) func(n int) []byte {
	var stated, open media.Look
	var all media.Looks
	last := -1
	return func(n int) []byte {
		if n != last {
			last, stated, open = n, open, all.Add(*content, c.qp)
		}
		return fmp4.WithLook(nil, stated)
	}
}

func (m *mesh) film(relay, name string, cost uint32, late time.Duration) *camera {
	c := &camera{encoder: m.encode(relay, "news", name, cost, nil), picture: media.Lively, sound: media.Lively}
	sent := func(at time.Duration) time.Duration { return at + late }
	c.air("video", programme{declared: byLibrary, sent: sent, payload: c.looks(&c.picture)})
	c.air("audio", programme{declared: byLibrary, sent: sent, payload: c.looks(&c.sound)})
	return c
}

// filmed returns a pair that is being watched at edge, just before a group begins. The standby is later by some skew, which may be negative.
func filmed(t *testing.T, entry lineup.Entry, skew time.Duration) (m *mesh, main, backup *camera, viewer *screen) {
	m = pair(t)
	entry.Tracks = []lineup.Track{everyTwoSeconds, {Name: "audio", Kind: lineup.Audio, Period: 2 * time.Second}}
	m.listNews(entry, "in1", "in2")
	main, backup = m.film("in1", "main", 0, max(-skew, 0)), m.film("in2", "backup", 5, max(skew, 0))
	m.run(9 * time.Second)
	viewer = m.watch("edge", "news", "video")
	m.run(20*time.Second + 900*time.Millisecond)
	viewer.groups, m.at("edge").switches = viewer.groups[len(viewer.groups)-1:], nil
	return m, main, backup, viewer
}

func atEachSkew(t *testing.T, test func(t *testing.T, skew time.Duration)) {
	for _, skew := range []time.Duration{0, 500 * time.Millisecond, -500 * time.Millisecond} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) { test(t, skew) })
	}
}

func TestViewersLeaveABlackSourceWithinAGroupAndReturnAfterAHold(t *testing.T) {
	atEachSkew(t, func(t *testing.T, skew time.Duration) {
		for _, entry := range []lineup.Entry{{}, {Prefer: "main"}} {
			m, main, _, viewer := filmed(t, entry, skew)
			sound := m.watch("edge", "news", "audio")
			for _, want := range []string{"main", "main backup main"} {
				main.picture = media.Empty
				viewer.mustSee(7*time.Second, want)
				viewer.mustSee(2*time.Second, want+" backup")
				sound.mustSee(21*time.Second, want+" backup")
				main.picture = media.Lively
				viewer.mustSee(6*time.Second, want+" backup")
				viewer.mustSee(14*time.Second, want+" backup main")
			}
			if cause := m.at("edge").switches[0].Cause; cause != "blank" {
				t.Errorf("the cause is %q", cause)
			}
		}
	})
}

func TestSilenceMovesViewersOnlyAfterItsOwnTime(t *testing.T) {
	_, main, _, viewer := filmed(t, lineup.Entry{}, 0)
	main.sound = media.Empty
	viewer.mustSee(13*time.Second, "main")
	viewer.mustSee(2*time.Second, "main backup")
}

func TestAProgrammeThatIsBlankAtBothMovesNobody(t *testing.T) {
	atEachSkew(t, func(t *testing.T, skew time.Duration) {
		m, main, backup, viewer := filmed(t, lineup.Entry{Blank: lineup.Blank{Picture: time.Second, Sound: time.Second}}, skew)
		for lasts := 2 * time.Second; lasts <= 12*time.Second; lasts += 2 * time.Second {
			for _, content := range []media.Content{media.Empty, media.Still, media.Lively} {
				main.picture, backup.picture, main.sound, backup.sound = content, content, content, content
				viewer.mustSee(lasts, "main")
			}
		}
		if len(m.at("edge").switches) > 0 {
			t.Errorf("the edge switched: %v", m.at("edge").switches)
		}
	})
}

func TestOnlyAPartnerThatClearlyShowsSomethingTakesOver(t *testing.T) {
	for name, c := range map[string]struct {
		main, backup     media.Content
		mainQP, backupQP uint8
		entry            lineup.Entry
		want             string
	}{
		"it states nothing":        {main: media.Empty, want: "main"},
		"it may be coding noise":   {main: media.Still, mainQP: 25, backup: media.Lively, backupQP: 12, want: "main"},
		"it is no finer":           {main: media.Still, mainQP: 25, backup: media.Lively, backupQP: 25, want: "main backup"},
		"it may be still too":      {main: media.Still, backup: media.Detailed, want: "main"},
		"it is at least not black": {main: media.Empty, backup: media.Detailed, want: "main backup"},
		"it is turned off":         {main: media.Empty, backup: media.Lively, entry: lineup.Entry{Blank: lineup.Blank{Picture: lineup.Never}}, want: "main"},
	} {
		t.Run(name, func(t *testing.T) {
			_, main, backup, viewer := filmed(t, c.entry, 0)
			main.picture, main.qp, backup.picture, backup.qp = c.main, c.mainQP, c.backup, c.backupQP
			viewer.mustSee(30*time.Second, c.want)
		})
	}
}

func TestBlackThatTurnsIntoASlideAtBothMovesNobody(t *testing.T) {
	atEachSkew(t, func(t *testing.T, skew time.Duration) {
		_, main, backup, viewer := filmed(t, lineup.Entry{}, skew)
		main.picture, backup.picture = media.Empty, media.Empty
		viewer.mustSee(10*time.Second, "main")
		main.picture, backup.picture = media.Still, media.Detailed
		viewer.mustSee(10*time.Second, "main")
		main.picture, backup.picture = media.Lively, media.Lively
		viewer.mustSee(10*time.Second, "main")
	})
}

func TestViewersDoNotGoBackToBlackWhenTheProgrammeIsQuiet(t *testing.T) {
	_, main, backup, viewer := filmed(t, lineup.Entry{Prefer: "main"}, 0)
	main.picture = media.Still
	viewer.mustSee(10*time.Second, "main backup")
	main.sound = media.Empty
	for _, backup.picture = range []media.Content{media.Detailed, media.Unclear, media.Still, media.Empty} {
		viewer.mustSee(20*time.Second, "main backup")
	}
}

func TestABlankSourceIsBetterThanNone(t *testing.T) {
	m, main, backup, viewer := filmed(t, lineup.Entry{}, 0)
	main.picture = media.Empty
	viewer.mustSee(11*time.Second, "main backup")
	backup.leave(false)
	viewer.mustSee(11*time.Second, "main backup main")
	m.film("in2", "backup", 5, 0)
	viewer.mustSee(12*time.Second, "main backup main backup")
}

func TestBlackCountsForMoreThanSilence(t *testing.T) {
	_, main, backup, viewer := filmed(t, lineup.Entry{}, 0)
	main.sound = media.Empty
	viewer.mustSee(16*time.Second, "main backup")
	backup.picture = media.Empty
	viewer.mustSee(30*time.Second, "main backup main")
}

func TestASilentMainSoundCountsForMoreThanASilentSpare(t *testing.T) {
	m := pair(t)
	sound := func(name string) lineup.Track {
		return lineup.Track{Name: name, Kind: lineup.Audio, Period: 2 * time.Second}
	}
	m.listNews(lineup.Entry{Tracks: []lineup.Track{everyTwoSeconds, sound("audio"), sound("audio-deu")}}, "in1", "in2")
	main, backup := m.film("in1", "main", 0, 0), m.film("in2", "backup", 5, 0)
	for c, german := range map[*camera]media.Content{main: media.Lively, backup: media.Empty} {
		c.air("audio-deu", programme{declared: byLibrary, payload: c.looks(&german)})
	}
	m.run(9 * time.Second)
	viewer := m.watch("edge", "news", "video")
	viewer.mustSee(20*time.Second, "main")
	main.sound = media.Empty
	viewer.mustSee(18*time.Second, "main backup")
}

func TestATakeOverridesBlankness(t *testing.T) {
	m, main, _, viewer := filmed(t, lineup.Entry{}, 0)
	main.picture = media.Empty
	viewer.mustSee(10*time.Second, "main backup")
	m.take("in2", "main")
	viewer.mustSee(30*time.Second, "main backup main")
	m.take("in2", "")
	viewer.mustSee(5*time.Second, "main backup main backup")
}

func TestUnderManualFailbackABlankSourceWaitsForATake(t *testing.T) {
	m, main, _, viewer := filmed(t, manual, 0)
	main.picture = media.Empty
	viewer.mustSee(8*time.Second+500*time.Millisecond, "main backup")
	main.picture = media.Lively
	viewer.mustSee(time.Minute, "main backup")
	m.take("in2", "main")
	viewer.mustSee(5*time.Second, "main backup main")
}

func TestAnOutsideMonitorStatesWhatThePublisherCannot(t *testing.T) {
	m, _, backup, viewer := filmed(t, lineup.Entry{}, 0)
	state := func(relay, source string, blank bool) {
		if err := m.at(relay).StateBlank(m.now, "news", source, blank, 10*time.Second); err != nil {
			t.Fatal(err)
		}
	}
	state("in1", "main", true)
	m.run(900 * time.Millisecond)
	state("in2", "backup", true)
	viewer.mustSee(20*time.Second, "main")
	state("in1", "main", true)
	viewer.mustSee(7*time.Second, "main backup")
	backup.picture = media.Unclear
	viewer.mustSee(20*time.Second, "main backup main")
	state("in1", "main", true)
	viewer.mustSee(8*time.Second, "main backup main")
	state("in1", "main", true)
	state("in2", "backup", false)
	viewer.mustSee(7*time.Second, "main backup main backup")
}

func TestAProgrammeThatIsNeverBlankChangesNoRecord(t *testing.T) {
	m, main, backup, _ := filmed(t, lineup.Entry{}, 0)
	before := m.at("edge").Routes.Stats().Received.Health
	for range 10 {
		for _, content := range []media.Content{media.Unclear, media.Detailed, media.Lively} {
			main.picture, backup.picture = content, content
			m.run(6 * time.Second)
		}
	}
	if more := m.at("edge").Routes.Stats().Received.Health - before; more > 0 {
		t.Errorf("%d records were sent", more)
	}
}

func TestARecordSaysWhetherAStillPictureHadEverMoved(t *testing.T) {
	for first, unmoved := range map[media.Content]bool{media.Still: true, media.Lively: false} {
		m := pair(t)
		m.listNews(lineup.Entry{Tracks: []lineup.Track{everyTwoSeconds}}, "in1", "in2")
		lone := m.film("in1", "main", 0, 0)
		lone.picture = first
		m.run(10 * time.Second)
		lone.picture = media.Still
		m.run(20 * time.Second)
		if record := m.at("edge").RoutesOf("news")[0].Record; !strings.Contains(record, `"blank"`) || strings.Contains(record, `"unmoved"`) != unmoved {
			t.Errorf("a picture that began as %d has the record %s", first, record)
		}
	}
}

func TestABlackSourceThatRestartsGetsNoViewersBack(t *testing.T) {
	m, main, _, viewer := filmed(t, lineup.Entry{Prefer: "main"}, 0)
	main.picture = media.Empty
	viewer.mustSee(13*time.Second, "main backup")
	for _, picture := range []media.Content{media.Empty, media.Empty, media.Lively} {
		viewer.mustSee(0, "main backup")
		main.leave(false)
		m.run(2 * time.Second)
		main = m.film("in1", "main", 0, 0)
		main.picture = picture
		m.run(30 * time.Second)
	}
	viewer.mustSee(0, "main backup main")
}

func TestAMonitorsWordGoesWithItsSourceToAnotherIngress(t *testing.T) {
	m, main, _, viewer := filmed(t, lineup.Entry{}, 0)
	if err := m.at("in1").StateBlank(m.now, "news", "main", true, 5*time.Minute); err != nil {
		t.Fatal(err)
	}
	viewer.mustSee(10*time.Second, "main backup")
	m.film("in2", "main", 0, 0)
	m.run(3 * time.Second)
	main.leave(false)
	viewer.mustSee(4*time.Minute, "main backup")
	viewer.mustSee(time.Minute+15*time.Second, "main backup main")
}

func TestAMonitorsWordOutlastsItsSourcesRestartAndItsIngresssCrash(t *testing.T) {
	for _, ingress := range []string{"in1", "in2"} {
		m, main, _, viewer := filmed(t, lineup.Entry{}, 0)
		if err := m.at("in1").StateBlank(m.now, "news", "main", true, 5*time.Minute); err != nil {
			t.Fatal(err)
		}
		viewer.mustSee(10*time.Second, "main backup")
		if ingress == "in1" {
			main.leave(false)
		} else {
			m.replaceRelay("in1")
		}
		m.run(10 * time.Second)
		m.film(ingress, "main", 0, 0)
		viewer.mustSee(time.Minute, "main backup")
	}
}

func TestABlackSourceThatRestartsGetsNoViewersBackThoughItIsSlowlyJudged(t *testing.T) {
	m, main, _, viewer := filmed(t, lineup.Entry{Prefer: "main", Blank: lineup.Blank{Picture: 20 * time.Second}}, 0)
	main.picture = media.Empty
	viewer.mustSee(30*time.Second, "main backup")
	main.leave(false)
	m.run(2 * time.Second)
	m.film("in1", "main", 0, 0).picture = media.Empty
	viewer.mustSee(40*time.Second, "main backup")
}
