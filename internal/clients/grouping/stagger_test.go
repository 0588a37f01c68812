package grouping

import (
	"cmp"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// stagger is a feed of two renditions and a sound that steps after 10 s. One track then begins before or after the others.
type stagger struct {
	step, pause time.Duration
	track       uint32
	later       time.Duration // what is sooner comes in a burst
	first       uint32        // the track that is sent first
}

func (f stagger) samples() (all []timedSample) {
	const at = 10 * time.Second
	second := &fmp4.Track{ID: 3, Timescale: pictureTrack.Timescale, Codec: pictureTrack.Codec}
	for track, ticks := range map[*fmp4.Track]int64{pictureTrack: 3600, soundTrack: 960, second: 3600} {
		add := func(from, to, begins, offset time.Duration) {
			for n, made := 0, from; made < to; n, made = n+1, made+track.Time(ticks) {
				s := fmp4.Sample{Track: track, DTS: track.Ticks(made + offset), Duration: uint32(ticks), Key: track == soundTrack || n%50 == 0, Data: []byte(made.String())}
				all = append(all, timedSample{max(made, begins), s})
			}
		}
		from := at + f.pause
		if track.ID == f.track {
			from += f.later
		}
		if add(0, at, 0, 2*time.Hour); track != soundTrack {
			all[len(all)-1].comes = max(from, at+f.pause) // a picture is held until the next
		}
		add(from, 3*at, at+f.pause, 2*time.Hour+f.step)
	}
	slices.SortStableFunc(all, func(a, b timedSample) int {
		return cmp.Or(cmp.Compare(a.comes, b.comes), cmp.Compare(a.Track.ID-f.first, b.Track.ID-f.first))
	})
	slices.SortStableFunc(all[:3], func(a, b timedSample) int { return cmp.Compare(a.Track.ID, b.Track.ID) })
	return all
}

func (f stagger) check(t *testing.T) {
	l, start := newTimeline(&word{saying(client.Timeline{}), noPartner}, 2*time.Second, quiet), time.Now()
	latest, shifts := map[uint32]time.Duration{}, map[uint32]time.Duration{}
	for _, in := range f.samples() {
		time.Sleep(in.comes - time.Since(start))
		ready, _ := l.add([]fmp4.Sample{in.Sample}, time.Now())
		for _, s := range slices.Concat(ready...) {
			if s.PTS() < latest[s.Track.ID]-maxReorder {
				t.Fatalf("%+v: track %d goes back from %v to %v", f, s.Track.ID, latest[s.Track.ID], s.PTS())
			}
			made, _ := time.ParseDuration(string(s.Data))
			latest[s.Track.ID], shifts[s.Track.ID] = s.PTS(), s.PTS()-made-2*time.Hour
		}
	}
	if (shifts[2]-shifts[1]).Abs() > rounding || (shifts[3]-shifts[1]).Abs() > rounding || shifts[1].Abs() > estimateError {
		t.Errorf("%+v: the tracks end ahead of the clock by %v", f, shifts)
	}
}

func TestTracksThatBeginApartAfterAStepStayInStep(t *testing.T) {
	const s, ms = time.Second, time.Millisecond
	for _, step := range []time.Duration{-time.Hour - 10*ms, -20 * s, time.Hour + 300*ms} {
		for _, pause := range []time.Duration{0, 1200 * ms, 3 * s} {
			for _, later := range []time.Duration{-4 * s, -2 * s, -600 * ms, 600 * ms, 2 * s, 4 * s, 6 * s} {
				for n := range uint32(9) {
					if f := (stagger{step, pause, 1 + n/3, later, 1 + n%3}); f.track != pictureTrack.ID || later > -s {
						synctest.Test(t, f.check)
					}
				}
			}
		}
	}
}
