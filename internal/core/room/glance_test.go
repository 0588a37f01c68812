package room_test

import (
	"math"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

func TestLinksAndDropsComeOffThePaceAtOnce(t *testing.T) {
	const pace = 0.95e9
	for glance, want := range map[room.Glance]float64{{}: 1, {Dropped: true, Carried: pace * room.GlanceEvery.Seconds()}: 0.7 * 0.7 * 0.7, {Forwarded: 0.4 * pace * room.GlanceEvery.Seconds()}: 0.6} {
		now := time.Unix(0, 0)
		r := room.New(room.Config{Cores: 1, Egress: 1e9}, now)
		share := func() float64 {
			r.Book(pace, now)
			return 1 / r.Wait(now).Seconds()
		}
		r.Glance(room.Glance{}, now)
		for range 3 {
			now = now.Add(room.GlanceEvery)
			r.Glance(glance, now)
		}
		during := share()
		now = now.Add(5 * time.Second)
		if r.Glance(room.Glance{}, now); math.Abs(during-want) > 0.01 || share() < 0.99 {
			t.Errorf("%+v left %.2f of the pace, or that lasted", glance, during)
		}
	}
}

func TestDropsInOneBurstDoNotSlowTheNext(t *testing.T) {
	const pace = 0.95e9
	start := time.Unix(0, 0)
	r, now := room.New(room.Config{Cores: 1, Egress: 1e9}, start), start
	for now.Sub(start) < time.Second {
		now = now.Add(room.GlanceEvery)
		r.Glance(room.Glance{Dropped: now.Sub(start) < 300*time.Millisecond}, now)
	}
	if r.Book(pace, now); r.Wait(now) > 1010*time.Millisecond {
		t.Errorf("700 ms after the last drop, a burst of 1 s takes %v", r.Wait(now))
	}
}

func TestAnOverflowBrakesHardButNotForLong(t *testing.T) {
	const pace = 0.95e9
	for lasts, want := range map[time.Duration]float64{time.Second: 0.1, 6 * time.Second: 0.25} {
		start := time.Unix(0, 0)
		r, now := room.New(room.Config{Cores: 1, Egress: 1e9}, start), start
		for now.Sub(start) < lasts {
			now = now.Add(room.GlanceEvery)
			r.Glance(room.Glance{Dropped: true}, now)
		}
		r.Book(pace, now)
		if share := 1 / r.Wait(now).Seconds(); math.Abs(share-want) > 0.01 {
			t.Errorf("after %v of drops, %.2f of the pace is left", lasts, share)
		}
	}
}

// The port has a queue of 40 ms, and slows down in the middle of a burst.
func TestTheBrakeFollowsWhatThePortCarries(t *testing.T) {
	const pace, queue = 0.95e9, 0.04 * 0.95e9
	step := room.GlanceEvery.Seconds()
	for _, dip := range []struct {
		to    float64
		lasts time.Duration
	}{{0.3, 400 * time.Millisecond}, {0, 200 * time.Millisecond}} {
		start := time.Unix(0, 0)
		r, now := room.New(room.Config{Cores: 1, Egress: 1e9}, start), start
		r.Glance(room.Glance{}, now)
		var waiting, lost, offered float64
		for now.Sub(start) < dip.lasts+140*time.Millisecond {
			rate := 1.2 * pace
			if now.Sub(start) < dip.lasts {
				rate = dip.to * pace
			}
			offered = 0
			for end := now.Add(room.GlanceEvery); now.Before(end); now = now.Add(time.Millisecond) {
				for ; r.Wait(now) == 0; offered += 40e3 {
					r.Book(40e3, now)
				}
			}
			carried := min(waiting+offered, rate*step)
			dropped := max(waiting+offered-carried-queue, 0)
			waiting, lost = waiting+offered-carried-dropped, lost+dropped
			r.Glance(room.Glance{Carried: carried, Dropped: dropped > 0}, now)
		}
		if lost > 0.05*pace || offered < 0.9*pace*step {
			t.Errorf("%+v: %.0f ms of sends were dropped, and %.2f of the pace was back soon after", dip, 1000*lost/pace, offered/pace/step)
		}
	}
}
