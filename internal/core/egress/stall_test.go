package egress_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/egress"
)

const paced = 100e6

// stalling is a relay that has sends waiting for three quarters of each period, and is stopped for every other slice of time.
type stalling struct {
	slice, queue time.Duration // the port drops beyond that
	rate         float64       // the port's
	lossy        float64       // the share of sends that viewers' own lines lose
	found        bool          // the pace was not set
}

// run returns the shares of the pace that passed the port and that it dropped, after the first seconds, and the rate at the end.
func (s stalling) run() (passed, dropped, rate float64) {
	const step, settled, end, bits = time.Millisecond, 8 * time.Second, 28 * time.Second, 40e3
	const period, busy = 2 * time.Second, 1500 * time.Millisecond
	start, random := time.Unix(0, 0), rand.New(rand.NewPCG(1, 2))
	p, sampler, results := egress.New(start), new(egress.Sampler), map[time.Duration][]egress.Probe{}
	p.Load = egress.Load{Ceiling: paced, Mean: paced / 2, Least: paced / 2}
	if s.found {
		p.Load.Ceiling = 0
		p.Measured(paced, start)
	}
	var free time.Duration
	for t := step; t < end; t += step {
		now := start.Add(t)
		for _, probe := range results[t] {
			p.Answered(probe, now)
			p.Observe(probe, 0, now)
		}
		sending := t%period < busy
		for sending && t/s.slice%2 == 0 && p.Wait(now) == 0 {
			p.Book(bits, now)
			p.Waiting = t%period < busy-s.slice-step
			picked := sampler.Pick(now)
			probe, queued, count := p.Send(bits, picked, now), max(free-t, 0), &dropped
			if p.Done(bits, now); queued <= s.queue {
				free, count = t+queued+time.Duration(bits/s.rate*1e9), &passed
			}
			if t >= settled {
				*count += bits / paced / (end - settled).Seconds() * period.Seconds() / busy.Seconds()
			}
			if picked {
				probe.Lost = queued > s.queue || random.Float64() < s.lossy
				probe.Late = probe.Lost || queued > egress.QueueAllowance+probe.Behind
				probe.Timely = !probe.Late
				results[t+100*step] = append(results[t+100*step], probe)
			}
		}
	}
	return passed, dropped, p.Rate()
}

func TestSendsMakeUpForStalls(t *testing.T) {
	for name, s := range map[string]stalling{
		"short":      {slice: 20 * time.Millisecond},
		"long":       {slice: 100 * time.Millisecond},
		"lossy":      {slice: 20 * time.Millisecond, lossy: 0.1},
		"rate found": {slice: 20 * time.Millisecond, found: true},
	} {
		s.queue, s.rate = 300*time.Millisecond, 1.03*paced
		if passed, dropped, rate := s.run(); passed < 0.75 || dropped > 0 || rate < 0.9*paced {
			t.Errorf("%s: %.2f of the pace passed and %.2f was dropped, and the rate is %.0f", name, passed, dropped, rate)
		}
	}
}

func TestLessIsMadeUpWhereThePortDropsIt(t *testing.T) {
	s := stalling{slice: 50 * time.Millisecond, queue: 20 * time.Millisecond, rate: 1.03 * paced}
	if passed, dropped, rate := s.run(); passed < 0.55 || dropped > 0.01 || rate < 0.9*paced {
		t.Errorf("%.2f of the pace passed and %.2f was dropped, and the rate is %.0f", passed, dropped, rate)
	}
}

func TestASlowerPortIsFoundThroughStalls(t *testing.T) {
	s := stalling{slice: 20 * time.Millisecond, queue: 300 * time.Millisecond, rate: 0.7 * paced}
	if passed, dropped, rate := s.run(); rate > s.rate || dropped > 0.01 {
		t.Errorf("%.2f of the pace passed and %.2f was dropped, and the rate is %.0f", passed, dropped, rate)
	}
}
