package admit_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// shareAPort has 30 viewers ask at once, and plays groups 1 to 14. For each, those who are in, and whose lines have been
// given a group since the last or are still full, share a port that carries so many. Others watch outside it.
// It returns how many are left, and how many of those had the last three groups. Whatever is to follow goes on from group 15.
func shareAPort(t *testing.T, outside int, carries func(seq media.Seq) float64, then ...func(*hubtest.Rig, contract.Sink)) (in, playing int) {
	t.Helper()
	return shareAPortAs(t, func(*hubtest.Client, int) {}, outside, carries, then...)
}

// shareAPortAs lets prepare see each of the 30 first.
func shareAPortAs(t *testing.T, prepare func(c *hubtest.Client, n int), outside int, carries func(seq media.Seq) float64, then ...func(*hubtest.Rig, contract.Sink)) (in, playing int) {
	t.Helper()
	hubtest.Run(t, viewer.Options{CPU: func() time.Duration { return 0 }}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		hubtest.Play(sink, 0, 0)
		for range outside {
			r.Connect(10, false).Ask(1, 1, lite.Terms{})
		}
		controls := map[*hubtest.Client]*hubtest.Stream{}
		for n := range 30 {
			c := r.Connect(carries(0)/30, false)
			prepare(c, n)
			c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
			controls[c] = c.Ask(1, 1, lite.Terms{})[0]
		}
		opened := map[*hubtest.Client]int{}
		for seq := media.Seq(1); seq <= 14; seq++ {
			g := hubtest.Open(sink, seq, hubtest.Frames)
			for c, control := range controls {
				if control.Ending() == "overloaded" {
					delete(controls, c)
				} else if control.Ending() != "" { // as a player does after a signal
					controls[c] = c.Ask(1, 1, lite.Terms{})[0]
				}
			}
			busy := 0
			for c := range controls {
				c.Mu.Lock()
				if len(c.Opened) > opened[c] || time.Until(c.Drained) > hubtest.Period/10 {
					busy++
				}
				opened[c] = len(c.Opened)
				c.Mu.Unlock()
			}
			for c := range controls {
				c.SetLine(carries(seq) / float64(max(busy, 1)))
			}
			sink.Deliver(g)
		}
		hubtest.Sleep(hubtest.Period)
		for c := range controls {
			if in++; len(c.Finished(12)) == 3 {
				playing++
			}
		}
		for _, f := range then {
			f(r, sink)
		}
	})
	return in, playing
}

func TestNobodyIsTurnedOutForLosingOneGroupOrAfterTheLoadHasBeenCarried(t *testing.T) {
	for name, bad := range map[string][2]media.Seq{"the first group": {0, 0}, "four later groups": {4, 7}} {
		in, playing := shareAPort(t, 0, func(seq media.Seq) float64 {
			if seq >= bad[0] && seq <= bad[1] {
				return 20
			}
			return 300
		})
		if in != 30 || playing != 30 {
			t.Errorf("after a slow line for %s, %d are in, of whom %d play", name, in, playing)
		}
	}
}

func TestViewersWhoseOwnLinesAreTooSlowAreNotTakenForAFullPort(t *testing.T) {
	for name, audience := range map[string]struct {
		sessions, screens, good int
		line                    float64 // in bitrates
	}{
		"a wall of screens":       {sessions: 1, screens: 12, line: 0.4},
		"many slow lines":         {sessions: 20, screens: 1, line: 0.4},
		"slow lines and a better": {sessions: 20, screens: 1, line: 0.4, good: 1},
	} {
		hubtest.Run(t, viewer.Options{CPU: func() time.Duration { return 0 }}, func(r *hubtest.Rig) {
			sink := r.Sink("video")
			hubtest.Play(sink, 0, 0)
			var controls []*hubtest.Stream
			join := func(line float64, screens int) *hubtest.Client {
				c := r.Connect(line, false)
				c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 1000, Path: lite.NoticePath, Track: lite.NoticeTrack})
				controls = append(controls, c.Ask(1, screens, lite.Terms{})...)
				return c
			}
			for range audience.sessions {
				join(audience.line, audience.screens)
			}
			for range audience.good {
				join(10, 1)
			}
			hubtest.Play(sink, 1, 6)
			newcomer := join(10, 1)
			hubtest.Play(sink, 7, 16)
			hubtest.Sleep(hubtest.Period)
			if got := len(newcomer.Finished(7)); got != 10 {
				t.Errorf("%s: a newcomer on a good line had %d of 10 groups", name, got)
			}
			if slices.ContainsFunc(controls, func(s *hubtest.Stream) bool { return s.Ending() == "overloaded" }) {
				t.Errorf("%s: somebody was turned out", name)
			}
		})
	}
}

// One line that many share is a port to them, but not to the relay.
func TestALineThatSomeShareIsNotTakenForThePortWhileAnotherViewerPlays(t *testing.T) {
	if in, _ := shareAPort(t, 1, func(media.Seq) float64 { return 12 }); in != 30 {
		t.Errorf("%d of 30 are in", in)
	}
}

func TestALineThatTheWholeAudienceSharesKeepsNobodyElseOut(t *testing.T) {
	for outside := range 2 {
		shareAPort(t, outside, func(media.Seq) float64 { return 12 }, newcomersPlay)
	}
}

func newcomersPlay(r *hubtest.Rig, sink contract.Sink) {
	controls := map[*hubtest.Client]*hubtest.Stream{}
	for range 10 {
		c := r.Connect(10, false)
		controls[c] = c.Watch("video", lite.Terms{})
	}
	hubtest.Play(sink, 15, 20)
	hubtest.Sleep(hubtest.Period)
	for c, control := range controls {
		if len(c.Finished(18)) != 3 {
			r.Errorf("a newcomer on a line of its own had %v, and then %q", c.Finished(0), control.Ending())
		}
	}
}

func TestAnOutageThatEndsTurnsNobodyOut(t *testing.T) {
	for last := range media.Seq(8) {
		in, playing := shareAPort(t, 0, func(seq media.Seq) float64 {
			if seq <= last {
				return 12
			}
			return 300
		})
		if in != 30 || playing != 30 {
			t.Errorf("after a slow network up to group %d, %d are in, of whom %d play", last, in, playing)
		}
	}
}

// healSome has 36 viewers ask on lines that are too slow. All but 16 heal after some group, and check sees each viewer after group 16.
func healSome(t *testing.T, check func(r *hubtest.Rig, c *hubtest.Client, turnedOut bool, healedAfter media.Seq)) {
	t.Helper()
	const slow = 16
	for after := range media.Seq(9) {
		hubtest.Run(t, viewer.Options{CPU: func() time.Duration { return 0 }}, func(r *hubtest.Rig) {
			sink := r.Sink("video")
			hubtest.Play(sink, 0, 0)
			var clients []*hubtest.Client
			var controls []*hubtest.Stream
			for range 36 {
				c := r.Connect(0.4, false)
				c.Subscribe(&hubtest.Stream{Client: c}, lite.Subscribe{ID: 2, Path: lite.NoticePath, Track: lite.NoticeTrack})
				clients, controls = append(clients, c), append(controls, c.Ask(1, 1, lite.Terms{})...)
			}
			for seq := media.Seq(1); seq <= 16; seq++ {
				g := hubtest.Open(sink, seq, hubtest.Frames)
				for i, c := range clients {
					if seq == after+1 && i >= slow {
						c.SetLine(10)
					}
					if end := controls[i].Ending(); end != "" && end != "overloaded" {
						controls[i] = c.Ask(1, 1, lite.Terms{})[0]
					}
				}
				sink.Deliver(g)
			}
			hubtest.Sleep(hubtest.Period)
			for i, c := range clients {
				healedAfter := after
				if i < slow {
					healedAfter = 16
				}
				check(r, c, controls[i].Ending() == "overloaded", healedAfter)
			}
		})
	}
}

func TestLinesThatStaySlowTurnNobodyOut(t *testing.T) {
	healSome(t, func(r *hubtest.Rig, _ *hubtest.Client, turnedOut bool, _ media.Seq) {
		if turnedOut {
			r.Error("a viewer was turned out")
		}
	})
}

func TestALineThatHealsPlaysAtOnce(t *testing.T) {
	healSome(t, func(r *hubtest.Rig, c *hubtest.Client, _ bool, after media.Seq) {
		if got := c.Finished(after + 3); len(got) < 14-int(after) {
			r.Errorf("a viewer whose line healed after group %d had only %v", after, got)
		}
	})
}
