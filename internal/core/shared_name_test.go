package core_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contest"
)

// startProcess connects a new process under the name "main". Its frames are numbered as any other's.
func (m *mesh) startProcess() *encoder {
	m.process++
	return m.startSource("in1", "main", 0)
}

// supervise starts a process again some time after each that is cut off or refused, and counts the cuts.
func (m *mesh) supervise(after time.Duration, cuts *int) (current func() *encoder, stop func()) {
	e, stopped := m.startProcess(), false
	var again time.Time
	m.each = append(m.each, func() {
		switch {
		case stopped:
		case again.IsZero() && e.refusal != nil:
			e.leave(false)
			again = m.now.Add(after)
		case again.IsZero() && e.gone:
			*cuts++
			again = m.now.Add(after)
		case !again.IsZero() && !m.now.Before(again):
			e, again = m.startProcess(), time.Time{}
		}
	})
	return func() *encoder { return e }, func() { stopped = true }
}

func TestOfTwoSendersWithOneNameOneStaysOnTheAirAndTheOtherTakesOver(t *testing.T) {
	for _, retry := range []time.Duration{50 * time.Millisecond, 2 * time.Second, 90 * time.Second} {
		for _, hangsUp := range []bool{true, false} {
			t.Run(fmt.Sprint(retry, hangsUp), func(t *testing.T) {
				m, cuts := pair(t), 0
				s := m.watch("edge", "news", "video")
				first, _ := m.supervise(retry, &cuts)
				m.run(9 * time.Second)
				second, stop := m.supervise(retry, &cuts)
				holder := second()
				if m.run(max(5*retry, 20*time.Second)); cuts != 1 || holder.gone || s.longestGap() > 4*time.Second {
					t.Fatalf("%d cuts, and a gap of %v", cuts, s.longestGap())
				}
				for first().refusal == nil {
					m.run(10 * time.Millisecond)
				}
				if !errors.Is(first().refusal, contest.ErrShared) {
					t.Errorf("it is refused with %v", first().refusal)
				}
				stop()
				if holder.gone = true; hangsUp {
					holder.leave(false)
				}
				had := len(s.groups)
				if m.run(retry + 8*time.Second); first().gone || len(s.groups) == had {
					t.Errorf("the other has not taken over: %v", s.signals)
				}
			})
		}
	}
}

func TestASenderReplacesItsOwnDeadConnectionAgainAndAgain(t *testing.T) {
	m := pair(t)
	s, e := m.watch("edge", "news", "video"), m.startProcess()
	for range 6 {
		m.run(5990 * time.Millisecond)
		e.gone = true // the relay is not told
		e = m.startProcess()
		m.run(10 * time.Millisecond)
	}
	if m.run(6 * time.Second); e.gone || e.refusal != nil || s.longestGap() > 2100*time.Millisecond {
		t.Errorf("refusal: %v; groups came at %v", e.refusal, s.times)
	}
}

func TestADeliberateReplacementIsAtOnce(t *testing.T) {
	m := pair(t)
	m.watch("edge", "news", "video")
	old := m.startProcess()
	m.run(5 * time.Second)
	old.gone = true
	m.run(2 * time.Second)
	old = m.startProcess() // that of a dead connection starts no contest
	for _, wait := range []time.Duration{5 * time.Second, 121 * time.Second} {
		m.run(wait)
		newer := m.startProcess()
		if !old.gone {
			t.Fatalf("after %v, the old one keeps the name", wait)
		}
		old = newer
	}
	m.run(5 * time.Second)
	if m.startSource("in1", "main", 0); !old.gone {
		t.Error("a process does not replace its own connection")
	}
}

func TestASenderThatNeverStartsDoesNotKeepAContestedName(t *testing.T) {
	m, cuts := pair(t), 0
	s := m.watch("edge", "news", "video")
	m.supervise(time.Second, &cuts)
	m.run(6 * time.Second)
	idle := func() *encoder {
		m.process++
		return m.encode("in1", "news", "main", 0, nil)
	}
	first := idle()
	m.run(14 * time.Second)
	had, second := len(s.groups), idle()
	if m.run(10 * time.Second); !first.gone || second.refusal == nil || cuts != 1 || len(s.groups) < had+5 {
		t.Errorf("%d cuts, and %d groups in 10 s; the idle one's refusal: %v", cuts, len(s.groups)-had, second.refusal)
	}
}
