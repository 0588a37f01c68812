package core_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// unevenCaptions come 0.5 to 5 s apart. Their numbers stand still while their source is away, from one time until another.
func unevenCaptions(seed uint64, from, until time.Duration) programme {
	r, starts := rand.New(rand.NewPCG(seed, 0)), []time.Duration{0}
	for at := time.Duration(0); at < 2*time.Minute; {
		if at += time.Duration(50+r.IntN(450)) * 10 * time.Millisecond; at < from || at > until {
			starts = append(starts, at)
		}
	}
	return programme{frames: func(int) int { return 1 }, begins: func(n int) time.Duration { return starts[n] }}
}

// watchCaptions watches e's video, catalog and captions, but for one track, and returns the captions' viewer.
func (e *encoder) watchCaptions(unwatched string) *screen {
	m := e.m
	for _, track := range []string{"video", "catalog.json"} {
		if track != unwatched {
			m.view(track, media.DefaultBudget)
		}
	}
	viewer := m.view("captions", media.DefaultBudget)
	m.run(time.Second)
	e.Info("catalog.json", media.Info{Timescale: 1000})
	e.Begin(m.now, "catalog.json", 1)
	e.Frame(m.now, "catalog.json", 1, media.AppendFrame(nil, 0, []byte(`{"video":{"renditions":{"video":{}}}}`)))
	e.End(m.now, "catalog.json", 1)
	return viewer
}

// captionsLost has a lone source away for 6 s, when its ingress has seen only a few captions. It returns how many of the later ones don't come.
func captionsLost(t *testing.T, seed uint64, unstamped bool, unwatched string) (lost int) {
	const leaves, returns, ends = 30 * time.Second, 36 * time.Second, 60 * time.Second
	lines := unevenCaptions(seed, leaves, returns)
	lines.unstamped = unstamped
	video := programme{declared: byLibrary}
	if unstamped {
		video = programme{unstamped: true}
	}
	m := pair(t)
	first := m.airVideo("in1", "main", 0, video)
	first.air("captions", lines)
	viewer := first.watchCaptions(unwatched)
	m.run(leaves - m.clock())
	first.leave(false)
	m.run(returns - m.clock())
	m.airVideo("in1", "main", 0, video).air("captions", lines)
	m.run(ends + time.Second - m.clock())
	for n := 0; lines.begins(n) < ends; n++ {
		if lines.begins(n) > returns {
			lost++
		}
	}
	for _, g := range viewer.groups {
		if at := lines.begins(int(g.Seq - 1000)); at > returns && at < ends {
			lost--
		}
	}
	return lost
}

func TestCaptionsGoOnWhenTheirSourceReturns(t *testing.T) {
	for _, c := range []struct {
		unstamped bool
		unwatched string
	}{{false, ""}, {false, "video"}, {false, "catalog.json"}, {true, ""}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			if c.unstamped {
				failsIfGuessed(t, `captions were lost`)
			}
			for seed := range uint64(36) {
				if lost := captionsLost(t, seed, c.unstamped, c.unwatched); lost > 0 {
					t.Fatalf("seed %d: %d captions were lost", seed, lost)
				}
			}
		})
	}
}

// lateVideo is that of a source which goes on from where it stopped. Only the media's own timestamps show that.
func (m *mesh) lateVideo(away time.Duration) programme {
	p := programme{ahead: -int(away / (2 * time.Second))}
	if m.mediaTime {
		p.captured, p.stamp = true, stepAt(0, -away)
	}
	return p
}

// returnLate has a lone source return 6 s late, with timestamps that don't show it. Only its video's numbers do. It checks the captions' ages.
func returnLate(t *testing.T, lines programme, leaves time.Duration, ingress string) {
	pair(t).returnLate(t, lines, leaves, ingress)
}

func (m *mesh) returnLate(t *testing.T, lines programme, leaves time.Duration, ingress string) {
	const away = 6 * time.Second
	first := m.airVideo("in1", "main", 0, programme{})
	first.air("captions", lines)
	viewer := first.watchCaptions("")
	m.run(leaves - m.clock())
	first.leave(false)
	m.run(away)
	late := lines
	late.begins = func(n int) time.Duration { return lines.begins(n) + away }
	m.airVideo(ingress, "main", 0, m.lateVideo(away)).air("captions", late)
	m.run(10 * time.Second)
	if len(viewer.groups) == 0 {
		t.Error("no captions came")
	}
	viewer.wantNoOlderThan(t, lines, media.DefaultBudget)
}

func TestTheFirstCaptionsOfASourceThatReturnsLateKeepTheirAge(t *testing.T) {
	even := programme{frames: func(int) int { return 1 }, begins: func(n int) time.Duration { return time.Duration(n)*2*time.Second + time.Second/2 }}
	for _, ingress := range []string{"in1", "in2"} {
		t.Run(ingress, func(t *testing.T) {
			returnLate(t, even, 27*time.Second, ingress)
			returnLate(t, unevenCaptions(1, 0, 0), 27*time.Second, ingress)
		})
	}
}

func TestUnevenCaptionsOfASourceThatReturnsLateKeepTheirAge(t *testing.T) {
	failsIfGuessed(t, `came at the age of`)
	returnLate(t, unevenCaptions(1, 0, 0), 41*time.Second, "in1")
}

// The source returns 6 s late, with timestamps that don't show it. Only its video's numbers do.
func TestCaptionsOfASourceThatReturnsLateKeepTheirAge(t *testing.T) {
	const leaves, away = 29 * time.Second, 6 * time.Second
	lines := programme{frames: func(int) int { return 1 }, begins: func(n int) time.Duration { return time.Duration(n)*2*time.Second + time.Second/2 }}
	m := pair(t)
	first := m.airVideo("in1", "main", 0, programme{})
	first.air("captions", lines)
	viewer := first.watchCaptions("")
	m.run(leaves - m.clock())
	first.leave(false)
	m.run(away)
	late := lines
	late.ahead = -3
	m.airVideo("in1", "main", 0, m.lateVideo(away)).air("captions", late)
	m.run(10 * time.Second)
	if len(viewer.groups) < 3 {
		t.Errorf("only %d captions came", len(viewer.groups))
	}
	viewer.wantNoOlderThan(t, lines, media.DefaultBudget)
}
