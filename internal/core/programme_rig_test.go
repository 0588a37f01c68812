package core_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/media"
)

// programme is a track of any shape. The zero value has undeclared groups of 2 s and 50 frames, numbered by the mesh's clock.
type programme struct {
	waits     bool              // each event has for an earlier one, so that its session states its arrival
	declared  media.Declaration // with Whole, births are stated too, as the Go library does
	unstamped bool
	period    time.Duration
	gap       time.Duration                        // between frames
	frames    func(n int) int                      // in the n-th group; 0 is a rest
	begins    func(n int) time.Duration            // if not at n periods
	sent      func(at time.Duration) time.Duration // when the frame that is made at a time is sent
	stamp     func(at time.Duration) time.Duration // and its timestamp
	born      func(n int) time.Duration            // as stated, if not by our library's timetable
	awaited   bool                                 // it answers pings until its first group
	lingers   bool                                 // it finishes a group only when it begins the next
	captured  bool                                 // its catalog says that its timestamps are times of capture
	resends   bool                                 // it starts with the group that is under way
	number    func(n int) media.Seq                // if not 1000+n
	payload   func(n int) []byte                   // of the n-th group's frames, if it matters
	ahead     int                                  // groups by which its numbers are
}

var (
	byLibrary = media.Declaration{Period: 2 * time.Second, Whole: true}
	byURL     = media.Declaration{Period: 2 * time.Second, Frames: 50}
	// declarations are the ways in which a source may describe groups of 2 s and 50 frames.
	declarations = map[string]media.Declaration{"library": byLibrary, "URL": byURL, "undeclared": {}}
)

func unchanged(at time.Duration) time.Duration { return at }

// stepAt returns a function that adds a step to every time from one on.
func stepAt(when, step time.Duration) func(time.Duration) time.Duration {
	return func(at time.Duration) time.Duration {
		if at >= when {
			at += step
		}
		return at
	}
}

// heldUp returns a function that puts off every time in a period until its end.
func heldUp(from, to time.Duration) func(time.Duration) time.Duration {
	return func(at time.Duration) time.Duration {
		if at < from {
			return at
		}
		return max(at, to)
	}
}

// air adds a track, from the next group on, to an encoder that was made with none.
func (e *encoder) air(track string, p programme) {
	const timescale = 90000
	m := e.m
	p.period, p.gap = cmp.Or(p.period, 2*time.Second), cmp.Or(p.gap, 40*time.Millisecond)
	if p.frames == nil {
		p.frames = func(int) int { return int(p.period / p.gap) }
	}
	if p.begins == nil {
		p.begins = func(n int) time.Duration { return time.Duration(n) * p.period }
	}
	if p.number == nil {
		p.number = func(n int) media.Seq { return media.Seq(1000 + n) }
	}
	if m.mediaTime {
		p.captured, p.unstamped = true, false
	}
	if p.sent == nil {
		p.sent = unchanged
	}
	if p.stamp == nil {
		p.stamp = unchanged
	}
	if p.declared.Period > 0 {
		e.Declare(track, p.declared)
	}
	pull := &encoded{awaited: p.awaited, captured: p.captured}
	if e.tracks == nil {
		e.tracks = map[string]*encoded{}
	}
	e.tracks[track] = pull
	n, i := 0, 0
	for p.begins(n) <= m.clock() {
		n++
	}
	if p.resends {
		n--
	}
	var last int64
	var first, reach time.Duration
	times := timetable.Timetable{Period: p.declared.Period, OwnStamps: true}
	m.each = append(m.each, func() {
		for !e.gone && p.sent(p.begins(n)+time.Duration(i)*p.gap) <= m.clock() {
			seq, stamp := p.number(n+p.ahead), p.stamp(p.begins(n)+time.Duration(i)*p.gap)
			if p.frames(n) == 0 {
				n++
				continue
			}
			if p.unstamped {
				stamp = m.clock()
			}
			if i == 0 {
				first, reach, last = stamp, 0, 0
				times.Begin(m.now, seq, stamp)
				if !pull.informed {
					pull.informed = true
					e.Info(track, media.Info{Timescale: timescale, Unstamped: p.unstamped})
				}
				if p.lingers {
					e.End(m.now, track, seq-1)
				}
				if e.Begin(m.now, track, seq); p.waits {
					e.Born(track, seq, m.now)
				}
			}
			reach = min(max(reach, stamp-first), p.declared.Period)
			if times.Frame(m.now, seq, reach); i == 0 && p.declared.Whole {
				born := times.Born(seq)
				if p.born != nil {
					born = m.start.Add(p.born(n))
				}
				e.Born(track, seq, born)
				e.Covers(track, seq, times.Cover())
			}
			ticks := stamp.Microseconds() * timescale / 1e6
			payload := fmt.Append(nil, track, n, i)
			if p.payload != nil {
				payload = p.payload(n)
			}
			e.Frame(m.now, track, seq, media.AppendFrame(nil, ticks-last, payload))
			if last, i = ticks, i+1; i == p.frames(n) {
				if times.End(); !p.lingers {
					e.End(m.now, track, seq)
				}
				n, i = n+1, 0
			}
		}
	})
}

// airVideo connects a source of the channel "news" that has only video.
func (m *mesh) airVideo(relay, name string, cost uint32, p programme) *encoder {
	e := m.encode(relay, "news", name, cost, nil)
	e.air("video", p)
	return e
}

// view watches a track of "news" at the edge.
func (m *mesh) view(track string, budget time.Duration) *screen {
	s := &screen{m: m}
	var err error
	if s.watch, err = m.at("edge").Watch(m.now, "news", track, budget, s); err != nil {
		m.t.Fatal(err)
	}
	return s
}

// skipped returns how many numbers are missing between the first group and the last.
func (s *screen) skipped() int {
	return int(s.groups[len(s.groups)-1].Seq-s.groups[0].Seq) + 1 - len(s.groups)
}

// wantUnbroken fails unless groups have kept coming, with no signal and at most so many skipped.
func (s *screen) wantUnbroken(t *testing.T, skips int) {
	t.Helper()
	if len(s.groups) == 0 {
		t.Fatalf("no group came; signals: %v", s.signals)
	}
	if s.skipped() > skips || len(s.signals) > 0 || s.longestGap() > 6*time.Second {
		t.Errorf("%d groups came and %d were skipped; the longest gap was %v; signals: %v", len(s.groups), s.skipped(), s.longestGap(), s.signals)
	}
}
