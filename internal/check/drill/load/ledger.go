package load

import (
	"sync"
	"time"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
)

// ledger holds what all the viewers of a process note together.
type ledger struct {
	judge  *judge.Judge
	length time.Duration // of the drill
	bodies bodies

	mu     sync.Mutex
	steps  record.Timeline // only the dials
	recent record.Tally    // since the last line of progress, but Joined counts from the start
	told   map[int]record.Period
}

func newLedger(p *plan.Plan, r *record.Record) *ledger {
	return &ledger{judge: judge.New(p, r), length: p.Duration, steps: record.NewTimeline(p.Duration), told: map[int]record.Period{}}
}

func (l *ledger) count(add func(recent *record.Tally)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	add(&l.recent)
}

func (l *ledger) dialled(at time.Duration, ok bool) {
	l.count(func(recent *record.Tally) {
		for _, tally := range []*record.Tally{recent, &l.steps.At(l.length, at).Tally} {
			if tally.Dials++; !ok {
				tally.Failed++
			}
		}
	})
}

// takeRecent returns the counts since it was last called.
func (l *ledger) takeRecent() (taken record.Tally) {
	l.count(func(recent *record.Tally) { taken, *recent = *recent, record.Tally{Joined: recent.Joined} })
	return taken
}

// sourceLate passes on what a source's frames say of its process, if that is news.
// The judge may be busy, and a viewer must not wait for it.
func (l *ledger) sourceLate(s *plan.Source, late record.Period) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if runner := s.Runner(); l.told[runner] != late {
		l.told[runner] = late
		go l.judge.SourceLate(s, late)
	}
}
