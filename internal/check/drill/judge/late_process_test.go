package judge_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
)

func TestTheLatenessOfASourceWithItsOwnProcessIsSetAside(t *testing.T) {
	aside := func(process bool) time.Duration {
		const text = "duration: 30s\nmesh: {relays: [a]}\nchannels: [{name: tv, sources: [{process: %t}]}]\nviewers: [{count: 1}]"
		p, err := plan.Parse("scenario", fmt.Appendf(nil, text, process))
		if err != nil {
			t.Fatal(err)
		}
		var r record.Record
		j := judge.New(p, &r)
		j.SourceLate(p.Sources[0], record.Period{From: 10 * time.Second, To: 15 * time.Second})
		for v := range p.EachViewer(plan.Shard{Count: 1}) {
			j.Subscription(&record.Subscription{Viewer: v, Stay: v.Stays[0]})
		}
		return r.Aside.ViewerTime
	}
	if own, shared := aside(true), aside(false); own != shared {
		t.Errorf("%v was set aside for a source with its own process, and %v for another", own, shared)
	}
}
