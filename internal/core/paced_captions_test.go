package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// pacedCaptions has a standby whose captions have a period, and their viewer. A group has just begun.
func pacedCaptions(t *testing.T) (*mesh, *screen) {
	m := pair(t)
	m.encode("in2", "news", "backup", 100, map[string]*encoded{"video": {declared: true}, "captions": {declared: true}})
	m.view("video", media.DefaultBudget)
	s := m.view("captions", media.DefaultBudget)
	m.run(10 * time.Second)
	return m, s
}

// connectMain connects a library that has declared its video, and has yet to say anything of its captions.
func (m *mesh) connectMain() *encoder {
	e := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {declared: true}})
	e.library = true
	e.Declare("video", media.Declaration{Period: 2 * time.Second, Whole: true})
	return e
}

func (e *encoder) describeCaptions(period time.Duration) {
	e.Declare("captions", media.Declaration{Period: period, Whole: period > 0})
	e.Info("captions", media.Info{Timescale: 90000})
}

// wantOwnNumbers fails unless each group of the standby's came once, under the number that it was given.
func (s *screen) wantOwnNumbers(t *testing.T) {
	t.Helper()
	s.wantUnbroken(t, 0)
	for _, g := range s.groups {
		if _, text, _ := g.Frames[0].Split(); string(text) != fmt.Sprint("backup", time.Duration(g.Seq-1000)*2*time.Second) {
			t.Fatalf("group %d is %q, among %v", g.Seq, text, s.numbers())
		}
	}
}

// The main source's captions have no period, then have one, and then have none again.
func TestACaptionComesOnceThoughItsTrackChangesKind(t *testing.T) {
	const step = 100 * time.Millisecond
	for first := 1500 * time.Millisecond; first < 3500*time.Millisecond; first += 2 * step {
		for _, between := range []time.Duration{step, 3 * step, 10 * step, 15 * step, 18 * step, 25 * step, 40 * step} {
			t.Run(fmt.Sprint(first, "+", between), func(t *testing.T) {
				m, s := pacedCaptions(t)
				main := m.connectMain()
				m.run(first)
				for range 2 {
					main.describeCaptions(0)
					m.run(step)
					main.describeCaptions(2 * time.Second)
					m.run(between)
				}
				main.leave(false)
				m.run(8 * time.Second)
				s.wantOwnNumbers(t)
			})
		}
	}
}

// Until a source answers, its ingress takes a track for what it last was, or for events.
func TestASourceThatHasNotAnsweredLeavesATracksKindAlone(t *testing.T) {
	m, s := pacedCaptions(t)
	m.each = append(m.each, func() {
		if s.watch.HasEvents() {
			t.Fatalf("at %v the track was taken for one of events", m.clock())
		}
	})
	m.connectMain()
	m.run(4 * time.Second)
	s.wantOwnNumbers(t)
}

// The pair declares the track differently. The main source's events take numbers that the standby has yet to reach.
func TestACaptionIsNotLostWhenItsTrackGoesBackFromEventsToAPeriod(t *testing.T) {
	for _, lasts := range []time.Duration{100 * time.Millisecond, time.Second, 3 * time.Second, 5 * time.Second} {
		m, s := pacedCaptions(t)
		main := m.connectMain()
		m.run(2500 * time.Millisecond)
		main.describeCaptions(0)
		m.run(lasts)
		for n := range 2 {
			main.say("captions", s.groups[len(s.groups)-1].Seq+2, int64(n), fmt.Append(nil, "main", n))
			m.run(900 * time.Millisecond)
		}
		main.leave(false)
		left := m.clock()
		m.run(12 * time.Second)
		for at := left.Truncate(2*time.Second) + 2*time.Second; at < m.clock()-4*time.Second; at += 2 * time.Second {
			if text := fmt.Sprint("backup", at); !strings.Contains(s.story(), text) {
				t.Errorf("%s never came: %s", text, s.story())
			}
		}
	}
}
