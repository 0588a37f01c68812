package grouping

import (
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// leapWait is how long the mesh gets to deliver the group before a number that is left out.
const leapWait = 500 * time.Millisecond

// leaper is an Output that holds back the start of one group. Relays tell a group's age by the numbers
// that follow it, so the one before a number that is left out is stale as soon as the next has begun.
type leaper struct {
	Output
	seq  uint64        // that group,
	wait time.Duration // and how much of it; 0 once there is none

	holding bool
	held    []fmp4.Sample
}

func (l *leaper) Begin(seq uint64) error {
	if l.holding = l.wait > 0 && seq == l.seq; l.holding {
		return nil
	}
	return l.Output.Begin(seq)
}

func (l *leaper) Write(s fmp4.Sample) error {
	if !l.holding {
		return l.Output.Write(s)
	}
	if l.held = append(l.held, s); s.PTS()-l.held[0].PTS() < l.wait {
		return nil
	}
	return l.release()
}

func (l *leaper) Finish() error {
	if err := l.flush(); err != nil {
		return err
	}
	return l.Output.Finish()
}

// flush ends the wait, since no more of the group may come for a while.
func (l *leaper) flush() error {
	if !l.holding {
		return nil
	}
	return l.release()
}

func (l *leaper) Abort() {
	*l = leaper{Output: l.Output}
	l.Output.Abort()
}

func (l *leaper) release() error {
	seq, held := l.seq, l.held
	*l = leaper{Output: l.Output}
	err := l.Begin(seq)
	for i := 0; err == nil && i < len(held); i++ {
		err = l.Write(held[i])
	}
	return err
}
