package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// The main source finishes its commentary, and later leaves. Then the standby exits cleanly.
func TestACrashIsNoCleanExit(t *testing.T) {
	for clean, want := range map[bool]contract.Condition{true: contract.Ended, false: contract.Unavailable} {
		t.Run(fmt.Sprint("clean=", clean), func(t *testing.T) {
			m := pair(t)
			main := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {}, "commentary": {}})
			backup := m.encode("in2", "news", "backup", 100, map[string]*encoded{"video": {}})
			s := m.watch("edge", "news", "video")
			m.watch("edge", "news", "commentary")
			m.run(time.Second)
			main.TrackOver(m.now, "commentary", true)
			main.TrackOver(m.now, "video", false) // as a session does before it leaves
			main.leave(clean)
			m.run(10 * time.Second)
			backup.leave(true)
			if m.run(10 * time.Second); s.now != want {
				t.Errorf("signals: %v", s.signals)
			}
		})
	}
}

// The source finishes its video and stays connected.
func TestAFinishedTrackIsAskedForAgain(t *testing.T) {
	for name, answer := range map[string]func(e *encoder, last *media.Group){
		"it goes on":  nil,
		"it refuses":  func(e *encoder, _ *media.Group) { e.TrackOver(e.m.now, "video", false) },
		"it finishes": func(e *encoder, _ *media.Group) { e.TrackOver(e.m.now, "video", true) },
		"it repeats its last group": func(e *encoder, last *media.Group) {
			e.Info("video", media.Info{Timescale: 90000})
			e.Begin(e.m.now, "video", last.Seq)
			for _, f := range last.Frames {
				e.Frame(e.m.now, "video", last.Seq, f)
			}
			e.End(e.m.now, "video", last.Seq)
			e.TrackOver(e.m.now, "video", true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := pair(t)
			video := &encoded{declared: true}
			e, s := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": video}), m.watch("edge", "news", "video")
			m.run(9980 * time.Millisecond)
			video.pulled = false
			e.TrackOver(m.now, "video", true)
			if m.run(4 * time.Second); s.now != contract.Ended {
				t.Fatalf("signals: %v", s.signals)
			}
			groups, signals, asked := len(s.groups), len(s.signals), 0
			m.each = append(m.each, func() {
				if video.pulled && answer != nil {
					video.pulled, asked = false, asked+1
					answer(e, s.groups[groups-1])
				}
			})
			m.run(2 * time.Minute)
			if answer == nil && (s.now != contract.Flowing || len(s.groups) < groups+58) ||
				answer != nil && (len(s.groups) > groups || len(s.signals) > signals || asked < 3 || asked > 5) {
				t.Errorf("%d more groups came, after %d answers; signals: %v", len(s.groups)-groups, asked, s.signals)
			}
		})
	}
}

// A source's line goes silent, it moves, and it finishes. Its first ingress still has the connection.
func TestASourceThatHasMovedStillEndsTheChannel(t *testing.T) {
	for name, c := range map[string]struct {
		second string
		silent bool
		after  time.Duration
		want   contract.Condition
	}{
		"it has moved":                 {"main", true, 9 * time.Second, contract.Ended},
		"it has just moved":            {"main", true, 3 * time.Second, contract.Ended},
		"another source has stalled":   {"backup", true, 9 * time.Second, contract.Unavailable},
		"a namesake is live":           {"main", false, 9 * time.Second, contract.Flowing},
		"a namesake has come and gone": {"main", false, 1400 * time.Millisecond, contract.Flowing},
	} {
		t.Run(name, func(t *testing.T) {
			m := pair(t)
			first, s := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {declared: true}}), m.watch("edge", "news", "video")
			m.run(9500 * time.Millisecond)
			first.gone = c.silent
			m.run(400 * time.Millisecond)
			second := m.encode("in2", "news", c.second, 0, map[string]*encoded{"video": {declared: true}})
			m.run(c.after)
			second.leave(true)
			if m.run(20 * time.Second); s.now != c.want || c.want == contract.Flowing && len(s.signals) > 0 {
				t.Errorf("signals: %v", s.signals)
			}
		})
	}
}

// A source dies without a word, and is started again under a new name before its ingress has given it up.
func TestASourceThatIsRestartedQuicklyStillEndsTheChannel(t *testing.T) {
	for name, c := range map[string]struct {
		first  string
		silent bool
		cost   uint32
		want   contract.Condition
	}{
		"it is restarted":                  {"source-k3vq7z2m", true, 0, contract.Ended},
		"it had a name of its own":         {"main", true, 0, contract.Unavailable},
		"a standby starts":                 {"source-k3vq7z2m", true, 100, contract.Unavailable},
		"it outlives the newcomer's start": {"source-k3vq7z2m", false, 0, contract.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			m := pair(t)
			first, s := m.encode("in1", "news", c.first, 0, map[string]*encoded{"video": {declared: true}}), m.watch("edge", "news", "video")
			m.run(9 * time.Second)
			first.gone = c.silent
			m.run(time.Second)
			second := m.encode("in1", "news", "two", c.cost, map[string]*encoded{"video": {declared: true}})
			m.run(4 * time.Second)
			first.leave(false)
			m.run(10 * time.Second)
			second.leave(true)
			if m.run(10 * time.Second); s.now != c.want {
				t.Errorf("signals: %v", s.signals)
			}
		})
	}
}

// A viewer's relay may die just as the channel ends, and the next one was not watching it.
func TestAnEdgeThatIsAskedJustAfterTheEndSaysSo(t *testing.T) {
	for name, c := range map[string]struct {
		clean bool
		after time.Duration
		want  contract.Condition
	}{
		"a mover":                      {true, 3 * time.Second, contract.Ended},
		"a mover, after a crash":       {false, 3 * time.Second, contract.Unavailable},
		"one who waits for the return": {true, 6 * time.Second, contract.Unavailable},
	} {
		m := pair(t)
		e := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {}})
		m.run(10 * time.Second)
		e.TrackOver(m.now, "video", c.clean)
		e.leave(c.clean)
		m.run(c.after)
		s := m.watch("edge", "news", "video")
		if m.run(8 * time.Second); s.now != c.want {
			t.Errorf("%s: %v", name, s.signals)
		}
	}
}

// Only a stock source leaves so soon. The Go library stays for 1.5 s.
func TestAWaitingViewerGetsTheOnlyGroupOfASourceThatLeavesAtOnce(t *testing.T) {
	for stays, open := range map[time.Duration]bool{2 * time.Second: false, core.TickEvery: true} { // a round trip takes two ticks
		t.Run(stays.String(), func(t *testing.T) {
			if open {
				knownbug.Always(t, `no group came`)
			}
			m := pair(t)
			s := m.watch("edge", "news", "captions")
			m.run(time.Second)
			captions := &encoded{}
			e := m.encode("in1", "news", "main", 0, nil)
			sent := false
			e.tracks = map[string]*encoded{"captions": captions}
			for end := m.clock() + stays; m.clock() < end; m.run(core.TickEvery) {
				if captions.pulled && !sent {
					e.Begin(m.now, "captions", 1)
					e.Frame(m.now, "captions", 1, media.AppendFrame(nil, 0, []byte("a")))
					e.End(m.now, "captions", 1)
					sent = true
				}
			}
			e.TrackOver(m.now, "captions", true)
			e.leave(true)
			if m.run(5 * time.Second); len(s.groups) == 0 {
				t.Errorf("no group came; signals: %v", s.signals)
			}
		})
	}
}
