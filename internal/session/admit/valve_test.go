package admit_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/valve"
	"github.com/hitless/hitless/internal/transport"
)

// watchPressure returns the highest so far.
func watchPressure(r *hubtest.Rig) func() transport.Pressure {
	var highest atomic.Int32
	r.Hub.OnPressure(func(p transport.Pressure) { highest.Store(max(highest.Load(), int32(p))) })
	return func() transport.Pressure { return transport.Pressure(highest.Load()) }
}

func delayAcks(viewers []*hubtest.Client, by time.Duration) {
	for _, c := range viewers {
		c.Mu.Lock()
		c.AckDelay = by
		c.Mu.Unlock()
	}
}

func TestAQueueThatDelaysEverybodyClosesTheValveUntilItHasGone(t *testing.T) {
	inCrowd(t, 0, func(r *hubtest.Rig, join func(int) []*hubtest.Client, play func(int)) {
		pressure, viewers := watchPressure(r), join(1000)
		play(3)
		delayAcks(viewers, 1500*time.Millisecond)
		if play(4); pressure() != transport.Jammed || r.Hub.Stats().Served == 1 || !r.Hub.TurnsAway(transport.Spare) || !r.Hub.WasLate() {
			r.Errorf("under pressure %d: %+v", pressure(), r.Hub.Stats())
		}
		delayAcks(viewers, 0)
		play(2)
		before := r.Hub.Stats().Groups
		if play(1); r.Hub.Stats().Groups != before+1000 {
			r.Errorf("%d had the next group", r.Hub.Stats().Groups-before)
		}
	})
}

func TestACrowdThatVanishesOrHoldsBackItsAcknowledgementsClosesNothing(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, time.Hour} {
		inCrowd(t, 0, func(r *hubtest.Rig, join func(int) []*hubtest.Client, play func(int)) {
			pressure := watchPressure(r)
			join(250)
			play(6)
			crowd := join(1500)
			play(2)
			delayAcks(crowd, delay)
			if play(10); pressure() != transport.Easy {
				r.Errorf("with answers after %v: %+v", delay, r.Hub.Stats())
			}
		})
	}
}

func TestAFewKeepPlayingBesideACrowdThatVanishesOrHoldsBackItsAcknowledgements(t *testing.T) {
	for _, c := range []struct {
		delay     time.Duration
		fewBefore bool
	}{{time.Hour, true}, {time.Hour, false}, {time.Second, true}} {
		inCrowd(t, 0, func(r *hubtest.Rig, join func(int) []*hubtest.Client, play func(int)) {
			first := join(3)
			play(3)
			crowd := join(1500)
			if play(10); !c.fewBefore {
				crowd = append(crowd, first...)
				join(3)
			}
			play(2)
			var cut atomic.Bool
			r.Hub.OnPressure(func(transport.Pressure) { cut.CompareAndSwap(false, r.Hub.Figures().Served < valve.Seated) })
			delayAcks(crowd, c.delay)
			if play(10); cut.Load() {
				r.Errorf("with answers after %v, some who have a seat were left out", c.delay)
			}
		})
	}
}
