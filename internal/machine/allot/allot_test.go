package allot

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestGreedyHoldersLeaveANewcomerRoom(t *testing.T) {
	p := NewPool(80_000)
	taken := map[string]int64{}
	for i := range 3 {
		for holder := fmt.Sprint(i); p.Take(holder, 10); {
			taken[holder] += 10
		}
	}
	if taken["0"] != 70_000 || !p.Take("newcomer", 100) || p.Take("another", 100) {
		t.Errorf("they hold %v, and %d is free", taken, p.free)
	}
	for holder, n := range taken {
		p.Give(holder, n)
	}
	if p.Give("newcomer", 100); p.free != 80_000 || len(p.held) > 0 {
		t.Errorf("%d is free, and %v held", p.free, p.held)
	}
}

func TestAHolderWaitsOnlyForItsOwnTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, ends := Turns{AtOnce: 2}, []func(){}
		for i, holder := range []string{"a", "a", "a", "b"} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			done, err := turns.Await(ctx, holder)
			if cancel(); (err != nil) != (i == 2) {
				t.Errorf("turn %d gives %v", i, err)
			} else if err == nil {
				ends = append(ends, done)
			}
		}
		for _, done := range ends {
			done()
		}
		if len(turns.lines) > 0 {
			t.Errorf("%d holders are remembered", len(turns.lines))
		}
	})
}
