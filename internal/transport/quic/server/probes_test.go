package server

import (
	"testing"
	"testing/synctest"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestOneConnectionCannotSpendAnothersProbes(t *testing.T) {
	knownbug.Always(t, "a connection that has sent no probe may send none")
	withRig(t, 100, func(t *testing.T, r *rig) {
		for range 2 {
			if _, err := r.dial("test"); err != nil {
				t.Fatal(err)
			}
		}
		synctest.Wait()
		conns := r.conns()
		for range 1000 {
			(*host)(conns[0]).MayProbe(false)
		}
		if !(*host)(conns[1]).MayProbe(false) {
			t.Error("a connection that has sent no probe may send none")
		}
	})
}
