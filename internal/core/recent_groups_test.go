package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

func TestCaptionsOfASourceThatReturnsLateElsewhereKeepTheirAgeThoughNobodyWatchesItsVideo(t *testing.T) {
	const leaves, away = 27 * time.Second, 6 * time.Second
	m := eventful(t)
	lines := unevenCaptions(1, 0, 0)
	first := m.airVideo("in1", "main", 0, programme{declared: byLibrary})
	first.air("captions", lines)
	viewer := m.view("captions", media.DefaultBudget)
	m.run(leaves - m.clock())
	first.leave(false)
	m.run(away)
	late, video := lines, m.lateVideo(away)
	late.begins, video.declared = func(n int) time.Duration { return lines.begins(n) + away }, byLibrary
	m.airVideo("in2", "main", 0, video).air("captions", late)
	m.run(10 * time.Second)
	viewer.wantNoOlderThan(t, lines, media.DefaultBudget)
}

func TestSoundWithNoPeriodThatStopsBesideItsPictureGetsASignal(t *testing.T) {
	knownbug.Always(t, `15 s after the sound stopped there is no signal`)
	m := pair(t)
	m.airVideo("in1", "main", 0, programme{captured: true}).air("audio", programme{captured: true, sent: heldUp(30*time.Second, time.Hour)})
	m.view("video", media.DefaultBudget)
	sound := m.view("audio", media.DefaultBudget)
	if m.run(45*time.Second - m.clock()); len(sound.groups) == 0 {
		t.Fatal("no sound came")
	}
	if !sound.told("unavailable") {
		t.Error("15 s after the sound stopped there is no signal")
	}
}

// HLS watches with such a budget.
func TestAViewerWithALongBudgetGetsRecentGroupsThatOnlyTheStandbyHas(t *testing.T) {
	knownbug.Always(t, `4 groups came, and 0 between`)
	m := pair(t)
	main := m.airVideo("in1", "main", 0, programme{declared: byLibrary})
	m.airVideo("in2", "backup", 100, programme{declared: byLibrary})
	for _, ingress := range []string{"in1", "in2"} { // so that they keep as much as they do of CMAF
		if _, err := m.at(ingress).Watch(m.now, "news", "video", 16*time.Second, &screen{m: m}); err != nil {
			t.Fatal(err)
		}
	}
	m.run(41*time.Second - m.clock())
	main.leave(false)
	m.run(2 * time.Second)
	m.airVideo("in1", "main", 0, programme{declared: byLibrary})
	m.run(6 * time.Second)
	s := m.view("video", 16*time.Second)
	if m.run(3 * time.Second); len(s.groups) < 8 || s.skipped() > 0 {
		t.Errorf("%d groups came, and %d between them did not", len(s.groups), s.skipped())
	}
}

func TestAViewerWithALongBudgetGetsThePastOfATrackThatAnotherHasJustStarted(t *testing.T) {
	m := pair(t)
	m.airVideo("in1", "main", 0, programme{declared: byLibrary})
	if _, err := m.at("in1").Watch(m.now, "news", "video", 16*time.Second, &screen{m: m}); err != nil {
		t.Fatal(err)
	}
	m.run(40 * time.Second)
	first := m.view("video", media.DefaultBudget)
	m.run(time.Second)
	s := m.view("video", 16*time.Second)
	if m.run(time.Second); len(s.groups) < 6 {
		t.Errorf("only %d groups came, and %d to the first viewer", len(s.groups), len(first.groups))
	}
}

func TestASourceThatRestartsALittleLowerIsServedAtOnce(t *testing.T) {
	knownbug.Always(t, `no group came in 8 s`)
	m := pair(t)
	first := m.airVideo("in1", "main", 0, programme{declared: byLibrary, ahead: 105})
	s := m.view("video", media.DefaultBudget)
	m.run(30 * time.Second)
	first.leave(false)
	had := len(s.groups)
	m.airVideo("in1", "main", 0, programme{declared: byLibrary, ahead: 100})
	if m.run(8 * time.Second); len(s.groups) <= had+1 {
		t.Error("no group came in 8 s")
	}
}

// The gateway sends its own groups at once, and the older ones as they come. Those that are too slow must leave no hole.
func TestAViewerWithALongBudgetGetsThePastThroughARelayThatCarriesForShortOnes(t *testing.T) {
	for rate, want := range map[int]int{0: 11, 20: 11, 13: 11, 12: 5, 8: 5, 2: 5} {
		m := newMesh(t, "edge", "other", "gateway", "in1")
		for _, relay := range []string{"edge", "other", "in1"} {
			m.link("gateway", relay)
		}
		m.run(22 * time.Second)
		m.airVideo("in1", "main", 0, programme{declared: byLibrary})
		short := &screen{m: m}
		_, err1 := m.at("in1").Watch(m.now, "news", "video", 16*time.Second, &screen{m: m})
		if _, err2 := m.at("other").Watch(m.now, "news", "video", media.DefaultBudget, short); err1 != nil || err2 != nil {
			t.Fatal(err1, err2)
		}
		m.run(41 * time.Second)
		m.rate = rate
		had, s := len(short.groups), m.view("video", 16*time.Second)
		if m.run(8 * time.Second); len(s.groups) < want || s.skipped() > 0 {
			t.Errorf("at rate %d, %d groups came, and %d between them did not", rate, len(s.groups), s.skipped())
		}
		if got := len(short.groups) - had; got != 4 || short.skipped() > 0 {
			t.Errorf("at rate %d, the other edge's viewer got %d groups meanwhile, and skipped %d", rate, got, short.skipped())
		}
	}
}
