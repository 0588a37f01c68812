package judge_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
)

// The breach is a false signal of new numbers.
func TestABreachIsNotBlamedOnAFaultOfLongAgo(t *testing.T) {
	p, err := plan.Parse("scenario", []byte("duration: 60s\nmesh: {relays: [a]}\nchannels: [{name: tv}]\nviewers: [{count: 1}]\nfaults: [{do: kill, sources: {role: active}, at: 10s}]"))
	if err != nil {
		t.Fatal(err)
	}
	for at, want := range map[time.Duration]int{15 * time.Second: 0, 50 * time.Second: record.NoEntry} {
		var r record.Record
		for v := range p.EachViewer(plan.Shard{Count: 1}) {
			judge.New(p, &r).Subscription(&record.Subscription{Viewer: v, Stay: v.Stays[0], Events: []record.Event{{Kind: record.Renumbered, At: at}}})
		}
		var blamed []int
		for _, b := range r.Breaches {
			if b.Promise == 1 {
				blamed = append(blamed, b.Entry)
			}
		}
		if len(blamed) != 1 || blamed[0] != want {
			t.Errorf("a false signal at %v is blamed on %v, want %d", at, blamed, want)
		}
	}
}
