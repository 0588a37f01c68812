package send

import (
	"sync"
	"time"

	"github.com/hitless/hitless/internal/core/egress"
	"github.com/hitless/hitless/internal/session/cursor"
	"github.com/hitless/hitless/internal/session/fanout"
)

// Runners are the goroutines that take the scheduler's turns and ring its alarms. One for each core waits
// behind all other runnable goroutines. One that gets a core starts its successor and then works for a stint;
// the successor runs when that is over, or a send blocks, or another core is idle.
// So the window is as long as the work takes, sends that wait for the network
// hold no place, and links and sources never queue behind thousands of sends.
//
// Waking a core costs more than a thin group's turn, and cores that share such turns spend much of their time on
// each other's locks. So for as long as the runners keep catching up, one that takes such a turn starts no
// successor. A timer does that, in case it blocks or is too slow. See journal/roofline.md.

const (
	// A stint lasts stintShare times as long as the runner waited for its core, so sends
	// get most of the cores however much else is runnable (journal/short-of-cpu.md).
	stintShare = 3
	// shortestStint makes a hand-over a small part of it. After longestStint the runtime would take the core anyway.
	shortestStint, longestStint = 250 * time.Microsecond, 10 * time.Millisecond
	// Runners work alone for up to aloneFor after they last caught up, and another joins each helpEvery. The port makes up for that long a wait.
	aloneFor, helpEvery = 4 * helpEvery, egress.TimerGrain
)

// A job is a subscription's turn, a ticket, an alarm that is due, or a sign of life.
type job interface{ run(scratch *cursor.Turn) }

func (a *alarm) run(*cursor.Turn) { a.ring() }

// isBrief reports whether a job is a small write that waits for no answer, as a stock viewer's may.
func isBrief(j job) bool {
	sub, ok := j.(*Subscription)
	return ok && sub.cursor.Notices && sub.prepaid <= fanout.SmallGroup
}

// wakeBy sees to it that runners look for work at a time since the scheduler started, or before.
func (s *scheduler) wakeBy(at, now time.Duration) {
	switch {
	case s.timer == nil:
		s.timer = time.AfterFunc(at-now, s.wakeUp)
	case at < s.timerAt:
		s.timer.Reset(at - now)
	default:
		return
	}
	s.timerAt = at
}

func (s *scheduler) wakeUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timerAt = never
	s.addRunners(1)
}

// addRunners starts runners until there are n, or one for each core. It reuses goroutines whose stacks have grown.
func (s *scheduler) addRunners(n int) {
	for ; s.runners < min(n, s.maxRunners); s.runners++ {
		if last := len(s.resting) - 1; last >= 0 {
			s.resting[last] <- struct{}{}
			s.resting = s.resting[:last]
		} else {
			go s.run()
		}
	}
}

var turns = sync.Pool{New: func() any { return new(cursor.Turn) }}

func (s *scheduler) run() {
	scratch, _ := turns.Get().(*cursor.Turn)
	defer turns.Put(scratch)
	for call := make(chan struct{}, 1); ; {
		asked := time.Since(s.started)
		s.yield()
		began := time.Since(s.started)
		end := began + min(max(stintShare*(began-asked), shortestStint), longestStint)
		for j, alone := s.take(true); j != nil; j, alone = s.take(false) {
			if _, ok := j.(*sign); ok && !s.saturated.Load() {
				end = min(end, began+shortestStint) // the groups may be waiting in a link or the engine
			}
			if j.run(scratch); !alone && time.Since(s.started) >= end {
				break
			}
		}
		if !s.rest(call) {
			return
		}
	}
}

// rest waits to be called again, unless enough goroutines do, and reports whether it was.
func (s *scheduler) rest(call chan struct{}) bool {
	s.mu.Lock()
	wanted := !s.closed && len(s.resting) <= 2*s.maxRunners
	if wanted {
		s.resting = append(s.resting, call)
	}
	s.mu.Unlock()
	if wanted {
		_, wanted = <-call
	}
	return wanted
}

// close ends the goroutines that rest. Subscriptions still get the turns in which they clean up.
func (s *scheduler) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, call := range s.resting {
		close(call)
	}
	s.closed, s.resting = true, nil
}
