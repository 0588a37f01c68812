package grouping

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/media"
)

// racer is an unlocked encoder with its timeline, and the word that its partner has of it.
type racer struct {
	relay  word
	times  *timeline
	rate   float64
	made   time.Duration // by its own clock
	moves  int
	record client.Timeline
	zero   time.Time // by the record
}

// due returns when its next group ends, since the start.
func (r *racer) due() time.Duration { return time.Duration(float64(r.made+2*time.Second) / r.rate) }

func (r *racer) makeGroup(first time.Duration) {
	const slack = 200 * time.Millisecond // of a record
	r.made += 2 * time.Second
	ready, moved := r.times.add(groupAt(first+r.made), time.Now())
	if len(ready) == 0 {
		return
	}
	if moved && r.record.Live {
		r.moves++
	}
	if zero := time.Now().Add(-endOf(ready)); moved || zero.Sub(r.zero).Abs() > slack {
		r.zero, r.record = zero, client.Timeline{Live: true, Shift: r.times.shift(), Rank: r.times.rank, At: ready[0][0].PTS()}
	}
}

func TestTwoClocksStayAbreastForDays(t *testing.T) {
	for _, ppm := range [][2]float64{{0, 50}, {0, -50}, {900, -900}, {-900, 900}} {
		for _, spare := range [][2]bool{{false, true}, {true, false}, {true, true}, {false, false}} {
			t.Run(fmt.Sprint(ppm, spare), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) { raceForDays(t, ppm, spare) })
			})
		}
	}
}

func raceForDays(t *testing.T, ppm [2]float64, spare [2]bool) {
	const days = 48 * time.Hour
	pair, start := [2]*racer{{}, {made: 10 * time.Second}}, time.Now()
	for i, r := range pair {
		r.rate, r.times = 1+ppm[i]/1e6, newTimeline(&r.relay, 2*time.Second, quiet)
		r.relay.channel = func() client.Timeline {
			word := pair[1-i].record
			if word.Encoders, word.Spare = media.SeparateEncoders, spare[i]; word.Live {
				word.Reached = time.Since(pair[1-i].zero)
			}
			return word
		}
	}
	for time.Since(start) < days {
		i := 0
		if pair[1].due() < pair[0].due() {
			i = 1
		}
		time.Sleep(pair[i].due() - time.Since(start))
		pair[i].makeGroup(time.Duration(1+i) * time.Hour)
		if apart := pair[0].zero.Sub(pair[1].zero); pair[1].record.Live && apart.Abs() > 1800*time.Millisecond {
			t.Fatalf("after %v the two are %v apart", time.Since(start), apart)
		}
	}
	needed := int((days.Seconds()*max(ppm[0]-ppm[1], ppm[1]-ppm[0])/1e6)/2) + 1
	if moves := pair[0].moves + pair[1].moves; moves > needed {
		t.Errorf("they moved %d times, and needed to %d times", moves, needed)
	}
	for i, r := range pair {
		if r.moves > 0 && !spare[i] && (spare[1-i] || ppm[i] > ppm[1-i]) {
			t.Errorf("source %d is watched, and moved %d times", i, r.moves)
		}
	}
}

func TestJitterWearsNoLatenessAwayAndHidesNoDrift(t *testing.T) {
	for _, late := range []time.Duration{0, 3 * time.Second} {
		for _, jitter := range []time.Duration{0, 80 * time.Millisecond, 400 * time.Millisecond} {
			var l lateness
			start, dice := time.Now(), rand.New(rand.NewPCG(1, 0))
			l.take(start, start)
			for at := 3 * time.Second; at < 24*time.Hour; at += 3 * time.Second {
				drift := at / 10_000
				l.take(start.Add(late+drift+time.Duration(dice.Float64()*float64(jitter))), start.Add(at))
			}
			if (l.by - late).Abs() > jitter+wordError {
				t.Errorf("with %v of jitter, a source that is %v late counts as %v late", jitter, late, l.by)
			}
		}
	}
}
