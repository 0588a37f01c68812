package room_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

// drainTimes returns when each session of a full relay is asked to move, if its bursts take so much of every 2 s.
func drainTimes(burst, within time.Duration) map[room.Leaver][]time.Duration {
	var sessions []room.Leaver
	for kind, n := range map[room.Leaver]int{room.Source: 100, room.Switcher: 24_500, room.Dialler: 500, room.Parked: 30_000} {
		sessions = append(sessions, slices.Repeat([]room.Leaver{kind}, n)...)
	}
	var began time.Time
	drain := room.NewDrain(sessions, func(kind room.Leaver) room.Leaver { return kind }, within, began)
	times := map[room.Leaver][]time.Duration{}
	for at := time.Duration(0); ; at += room.DrainEvery {
		lag := at % (2 * time.Second)
		if lag >= burst {
			lag = 0
		}
		due, more := drain.Due(lag, began.Add(at))
		for _, kind := range due {
			times[kind] = append(times[kind], at)
		}
		if !more {
			return times
		}
	}
}

func TestADrainAsksViewersBetweenBursts(t *testing.T) {
	times := drainTimes(time.Second, room.LongestDrain)
	inBursts := 0
	for _, at := range times[room.Switcher] {
		if phase := at % (2 * time.Second); phase > 50*time.Millisecond && phase < time.Second {
			inBursts++
		}
	}
	if inBursts > 500 {
		t.Errorf("%d viewers were asked during bursts", inBursts)
	}
	lastViewer := slices.Max(times[room.Dialler])
	if slices.Max(times[room.Source]) > 0 || lastViewer > 7500*time.Millisecond || slices.Min(times[room.Parked]) < lastViewer {
		t.Errorf("sources were asked until %v, viewers until %v, and spares from %v", slices.Max(times[room.Source]), lastViewer, slices.Min(times[room.Parked]))
	}
}

func TestADrainWithNoLullsStillEndsInTime(t *testing.T) {
	for _, within := range []time.Duration{0, time.Second, room.LongestDrain} {
		if spares := drainTimes(2*time.Second, within)[room.Parked]; len(spares) != 30_000 || slices.Max(spares) > within {
			t.Errorf("given %v, it asked %d spares within %v", within, len(spares), slices.Max(spares))
		}
	}
}
