package ingest

import (
	"testing"
	"testing/synctest"
	"time"
)

// sending returns a feed that brings bytes for some time, and then falls silent with its connection open.
func sending(d time.Duration) *feed {
	f := newFeed(nil)
	go func() {
		for ; time.Since(f.connected) < d; time.Sleep(40 * time.Millisecond) {
			f.line.count(1316)
		}
	}()
	return f
}

func TestOnlyASenderThatGoesOnKeepsAContestedName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour)
		var r referee
		expect := func(story string, old *feed, after time.Duration, known, admitted bool, within time.Duration) {
			time.Sleep(after)
			came := time.Now()
			took, no := r.hear(sourceName{}, old, known)
			if no == nil {
				took()
			}
			if (no == nil) != admitted || time.Since(came) > within {
				t.Errorf("%s: the refusal is %v, after %v", story, no, time.Since(came))
			}
		}
		expect("a connection that died 2 s ago", sending(time.Second), 3*time.Second, true, true, 0)
		expect("one replacement", sending(time.Minute), time.Second, true, true, 0)
		expect("a holder that has yet to start", sending(0), 0, true, false, 2*time.Second)
		expect("a connection that has just died", sending(time.Second), time.Second, true, true, 1100*time.Millisecond)
		holder := sending(30 * time.Minute)
		expect("the sender that was replaced", holder, 2*time.Second, true, false, time.Second)
		expect("that sender, much later", holder, 9*time.Minute, true, false, time.Second)
		expect("a stranger", holder, 9*time.Minute, false, false, time.Second)
		expect("a replacement after the contest", holder, 2*time.Minute, true, true, 0)
	})
}
