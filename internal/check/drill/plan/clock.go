package plan

import (
	"context"
	"time"
)

// Clock tells the time since a drill's start. It reads the wall clock once, so
// a later step of that clock doesn't move the schedule.
type Clock struct{ start time.Time }

// NewClock returns the clock of a drill that starts at a wall-clock time.
func NewClock(start time.Time) Clock {
	now := time.Now()
	return Clock{now.Add(start.Sub(now))}
}

// Start returns the time at which the drill starts.
func (c Clock) Start() time.Time { return c.start }

// Now returns the time since the start, negative before it.
func (c Clock) Now() time.Duration { return time.Since(c.start) }

// Wait sleeps until a time of the drill. It reports false if ctx ended first.
func (c Clock) Wait(ctx context.Context, t time.Duration) bool {
	return SleepUntil(ctx, c.start.Add(t))
}

// SleepUntil waits until t. It reports false if ctx ended first.
func SleepUntil(ctx context.Context, t time.Time) bool {
	if d := time.Until(t); d > 0 {
		timer := time.NewTimer(d)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Follow calls apply at the start (undo false) and at the end (undo true) of
// each fault, in order of time, until ctx ends or nothing is left.
func (c Clock) Follow(ctx context.Context, faults []*Fault, apply func(f *Fault, undo bool)) {
	for _, e := range Edges(faults) {
		if !c.Wait(ctx, e.At) {
			return
		}
		apply(e.Fault, e.Undo)
	}
}
