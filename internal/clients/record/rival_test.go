package record

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/fmp4"
)

const frameTime = 40 * time.Millisecond

// film is play, for an encoder with its own clock whose groups have a frame each frameTime. A frame says when it was made.
func (s *source) film(t *testing.T, d time.Duration, to ...*rig) {
	s.play(t, 0, to...)
	for range d / s.period {
		time.Sleep(s.period)
		for name, track := range s.tracks {
			start := time.Since(s.origin).Truncate(s.period) - s.period
			g := &client.Group{Seq: uint64(start / s.period), Source: s.name, Age: s.period}
			for at := time.Duration(0); at < s.period; at += frameTime {
				made := binary.BigEndian.AppendUint64([]byte("made"), uint64(time.Now().Add(at-s.period).UnixMilli()))
				frame, err := fmp4.Fragment(1, fmp4.Sample{Track: track, DTS: track.Ticks(start + at), Duration: uint32(track.Ticks(frameTime)), Key: true, Data: made})
				must(t, err)
				if at == 0 {
					frame = fmp4.WithSeam(fmp4.WithInit(fmp4.WithRun(frame, fmp4.Run{ID: 1, Origin: s.origin, Period: s.period}), s.init(t, track)), fmp4.Seam{OwnClock: true})
				}
				g.Frames = append(g.Frames, client.Frame{Payload: frame})
			}
			for _, r := range to {
				r.channel.Group(name, new(*g))
			}
		}
	}
}

// steps returns by how much each frame of a playlist misses following the one before, where it does by more than a frame or repeats any. Silence is no frame.
func (r *rig) steps(items []item) (steps []time.Duration) {
	var next time.Time
	for _, it := range slices.DeleteFunc(items, func(it item) bool { return it.gap }) {
		var length time.Duration
		for _, sample := range r.samples(it) {
			if length += sample.Length(); string(sample.Data[:4]) == "made" {
				made := time.UnixMilli(int64(binary.BigEndian.Uint64(sample.Data[4:])))
				if !next.IsZero() && (made.Before(next) || made.Sub(next) > frameTime) {
					steps = append(steps, made.Sub(next))
				}
				next = made.Add(frameTime)
			}
		}
		if length != it.duration {
			r.t.Errorf("%+v has %v of media", it, length)
		}
	}
	return steps
}

// Each recorder has one of two encoders, and the backup's groups of each number begin later than the main's. The main's recorder
// is away for 8 s, and some time after its return the other stops.
func TestTwoRecordersOfSeparateEncodersRepeatNoPictureAndLeaveNoGap(t *testing.T) {
	for _, later := range []time.Duration{200 * time.Millisecond, 800 * time.Millisecond, 1600 * time.Millisecond} {
		for _, beside := range []time.Duration{period, 2 * period, 3 * period, 6 * period} {
			t.Run(fmt.Sprint(later, beside), func(t *testing.T) {
				story(t, 0, func(t *testing.T, m *memory, a *rig, main *source, began time.Time) {
					b, backup := start(t, m, 0), newSource(t, time.Since(main.origin))
					var both sync.WaitGroup
					both.Go(func() { time.Sleep(later); backup.film(t, 16*s+beside, b) })
					t.Cleanup(both.Wait)
					main.film(t, 8*s, a)
					main.film(t, 8*s)
					a = start(t, m, 0)
					main.film(t, 20*s, a)
					all := settled(began)
					for _, track := range []string{"video", "audio"} {
						items, want := a.list(track, all), []time.Duration{later} // a viewer would skip as much
						if beside == period {                                     // too soon to hand over
							want = append(want, period-later)
						} else {
							unbroken(t, items)
						}
						if got := a.steps(items); len(items) != 18 || !slices.Equal(got, want) {
							t.Errorf("%d groups of %s step by %v, want %v", len(items), track, got, want)
						}
					}
				})
			})
		}
	}
}
