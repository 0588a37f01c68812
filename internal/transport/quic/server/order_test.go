package server_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// chosen is a source of chance that makes a line lose just these packets, counted both ways.
type chosen struct {
	lost []int
	next int
}

func (c *chosen) Uint64() uint64 {
	if c.next++; slices.Contains(c.lost, c.next) {
		return 0
	}
	return math.MaxUint64
}

// A backlog's FINs are sent together. Packet 1, which is another stream's, is lost, so its repair goes before them. Then one more is lost.
func TestABacklogFinishesInOrderWhenTwoPacketsAreLost(t *testing.T) {
	for name, c := range map[string]struct {
		groups, size, step, lastLost int
		inSeries                     bool
	}{
		"another track's repair":           {20, 150, 20, 16, true},
		"the repair of a stream by itself": {20, 150, 20, 16, false},
		"more FINs than fit a packet":      {400, 20, 200, 50, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for other := 1000; other < 1200; other += c.step {
				for second := 2; second < c.lastLost; second++ {
					onLine(t, 0, func(l *line) {
						l.send(999, 20_000, time.Now().Add(3*time.Second))
						time.Sleep(time.Second)
						l.mu.Lock()
						l.random, l.loss = rand.New(&chosen{lost: []int{1, second}}), 0.5
						l.mu.Unlock()
						s := must(l.relay.OpenUni(l.Context()))
						if c.inSeries {
							s.JoinSeries(2, late)
						}
						_, _ = s.Write(make([]byte, other))
						time.Sleep(ms)
						for seq := range c.groups {
							l.send(seq, c.size, time.Now().Add(3*time.Second))
						}
						time.Sleep(4 * time.Second)
						for seq := 1; seq < c.groups; seq++ {
							if before, this := l.arrival(seq-1), l.arrival(seq); this.IsZero() || this.Before(before) {
								l.Fatalf("with %d bytes before it and packet %d lost, group %d finished at %v, and the one before at %v", other, second, seq, this, before)
							}
						}
					})
				}
			}
		})
	}
}
