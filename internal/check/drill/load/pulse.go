package load

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
)

const lagStep = 10 * time.Millisecond

// pulse tells how late this process runs its goroutines. What it measures of the
// mesh is uncertain by as much.
type pulse struct {
	probed   atomic.Int64                  // the time for which takePulse last woke
	caughtUp atomic.Int64                  // when its stalls so far are no longer felt
	heldUp   atomic.Int64                  // when it was last held up, or 0
	lastLate atomic.Pointer[record.Period] // the latest time that it ran too late
}

// takePulse runs from a time until the drill ends, and calls late whenever it ran too late, or its host held it up for too long.
// A pause that the scenario asks for is no lateness.
func (m *Mesh) takePulse(ctx context.Context, from time.Duration, pauses []*plan.Fault, late func(record.Period)) (record.Lag, record.Timeline) {
	return m.probe(ctx, m.Clock.Wait, m.stolen(), from, pauses, late)
}

func (m *Mesh) probe(ctx context.Context, wait func(context.Context, time.Duration) bool, stolen func() time.Duration,
	from time.Duration, pauses []*plan.Fault, late func(record.Period),
) (lag record.Lag, steps record.Timeline) {
	steps = record.NewTimeline(m.Plan.Duration)
	var before effort
	host := host{stolen: stolen}
	var heldUp record.Periods // since the host was last read
	ranLate := func(p record.Period) {
		lag.Late = lag.Late.With(p)
		period := lag.Late[len(lag.Late)-1]
		m.lastLate.Store(&period)
		late(period)
	}
	for t := from; t < m.Plan.Duration && wait(ctx, t); t += lagStep {
		now := m.Clock.Now()
		t = afterPauses(pauses, t, now)
		after := readEffort(now)
		if t > 0 && now-before.at > lag.Worst.To-lag.Worst.From {
			lag.Worst = after.since(before)
		}
		before = after
		lag.Timers.Add(now - t)
		step := steps.At(m.Plan.Duration, t)
		step.Lag = max(step.Lag, now-t)
		// The probes that a stall held up run in a row, and only the first is news.
		if last := len(lag.Late) - 1; now-t >= record.TooLate && (last < 0 || now > lag.Late[last].To+lagStep) {
			ranLate(record.Period{From: t, To: now})
		}
		if now-t >= record.HeldUp {
			heldUp = heldUp.With(record.Period{From: t, To: now})
			m.heldUp.Store(int64(now))
		}
		if during, share := host.withheld(now); during != (record.Period{}) {
			own := float64(heldUp.Within(during.From, during.To)) / float64(during.To-during.From)
			lag.Withheld, heldUp = max(lag.Withheld, share), nil
			if min(share, own) >= record.TooWithheld {
				ranLate(during)
			}
		}
		m.probed.Store(int64(t))
		m.brake.ease(now - t)
		m.caughtUp.Store(max(m.caughtUp.Load(), int64(now+now-t)))
	}
	return lag, steps
}

// afterPauses returns when a timer for t, which has fired by now, could first have done so.
func afterPauses(pauses []*plan.Fault, t, now time.Duration) time.Duration {
	for _, f := range pauses {
		if f.At-record.TooLate < t && t < f.Undo && f.Undo <= now {
			return afterPauses(pauses, f.Undo, now)
		}
	}
	return t
}

// hardPressed reports whether the process has lately been held up.
func (m *Mesh) hardPressed() bool {
	const lately = 5 * time.Second
	at := time.Duration(m.heldUp.Load())
	return at > 0 && m.Clock.Now() < at+lately
}

// latest returns the last time that the process ran too late, or the zero Period.
func (p *pulse) latest() record.Period {
	if late := p.lastLate.Load(); late != nil {
		return *late
	}
	return record.Period{}
}

// lag returns how far the process is behind. A stall is still felt for as long
// again after it, while the goroutines that it held up take their turns.
func (p *pulse) lag(now time.Duration) time.Duration {
	return max(p.overdue(now), time.Duration(p.caughtUp.Load())-now, 0)
}

// overdue returns how late the next probe is.
func (p *pulse) overdue(now time.Duration) time.Duration {
	return now - time.Duration(p.probed.Load()) - lagStep
}
