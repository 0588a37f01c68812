package send

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/session/admit"
	"github.com/hitless/hitless/internal/session/fanout"
)

func TestARunnerCallsOthersAtOnceUnlessItsTurnIsBriefAndThenInTime(t *testing.T) {
	for name, c := range map[string]struct {
		cores, size int
		stock       bool
		behind      time.Duration
		alone       bool
	}{
		"a thin group":       {cores: 8, size: 5000, alone: true},
		"a large group":      {cores: 8, size: 100_000},
		"a stock viewer":     {cores: 8, size: 5000, stock: true},
		"cores that are few": {cores: 8, size: 5000, behind: aloneFor},
		"the only core":      {cores: 1, size: 5000},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				core := make(chan struct{}) // which the runners that are called wait for
				s := &scheduler{
					maxRunners: c.cores, runners: 1, yield: func() { <-core }, started: time.Now(), caughtUp: time.Now(),
					meter: admit.NewGate(t.Context(), admit.Config{Config: room.Config{Cores: c.cores}}, nil).Meter,
				}
				for range 10 {
					sub := &Subscription{track: new(fanout.Track), earlyCopy: c.size}
					sub.cursor.Notices = !c.stock
					s.turns.push(waiter{job: sub}, nil)
				}
				called := func() bool {
					synctest.Wait()
					s.mu.Lock()
					defer s.mu.Unlock()
					return s.runners > 0
				}

				time.Sleep(c.behind)
				if _, alone := s.take(true); alone != c.alone || called() == c.alone {
					t.Errorf("alone is %v, and called is %v", alone, called())
				}
				if time.Sleep(helpEvery); !called() {
					t.Error("a turn that blocks holds up the rest")
				}
				s.turns = queue{}
				s.close()
				close(core)
			})
		})
	}
}
