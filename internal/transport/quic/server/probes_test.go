package server

import (
	"testing"
	"testing/synctest"
)

func TestOneConnectionCannotSpendAnothersProbes(t *testing.T) {
	withRig(t, 100, func(t *testing.T, r *rig) {
		for range 2 {
			if _, err := r.dial("test"); err != nil {
				t.Fatal(err)
			}
		}
		synctest.Wait()
		conns := r.conns()
		defer func() { conns[0].Ping() }() // the budget is the loop's, and this orders our use of it before the loop's next
		for range 1000 {
			(*host)(conns[0]).MayProbe(false)
		}
		if !(*host)(conns[1]).MayProbe(false) {
			t.Error("a connection that has sent no probe may send none")
		}
	})
}
