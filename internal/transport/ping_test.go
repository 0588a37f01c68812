package transport_test

import (
	"testing"
	"time"
)

func TestAPingIsAnsweredAndLeavesTheSessionWell(t *testing.T) {
	overAll(t, func(t *testing.T, a, b end) {
		for range 3 {
			answered, limit := a.Ping(), time.Now().Add(patience)
			for ; !answered(); time.Sleep(time.Millisecond) {
				if time.Now().After(limit) {
					t.Fatal("no answer")
				}
			}
		}
		echo(t, a, b)
	})
}
