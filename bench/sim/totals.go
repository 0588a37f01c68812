package main

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/sim"
)

// totals are what a sweep cost, besides its breaches. Two builds are compared by them on the same seeds.
type totals struct {
	mu                                      sync.Mutex
	bytes, groups, skipped, froze, switches int
	hits                                    map[string]*record.Histogram // the worst of each fault, by its class
}

var sums = totals{hits: map[string]*record.Histogram{}}

func (t *totals) add(r sim.Result) {
	hits, c := judge.Verdict(r.Plan, r.Record).Hits, r.Record.Counts
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bytes, t.groups, t.skipped = t.bytes+r.FrameBytes, t.groups+c.Groups, t.skipped+c.Missed
	t.froze, t.switches = t.froze+c.Froze, t.switches+c.Switches
	for _, h := range hits {
		if t.hits[h.Class] == nil {
			t.hits[h.Class] = new(record.Histogram)
		}
		t.hits[h.Class].Add(time.Duration(h.Max * float64(time.Millisecond)))
	}
}

func (t *totals) print() {
	fmt.Printf("\n%d groups delivered and %d skipped; %d viewers froze; %d changes of source; %.1f MB between relays\n",
		t.groups, t.skipped, t.froze, t.switches, float64(t.bytes)/1e6)
	for _, class := range slices.Sorted(maps.Keys(t.hits)) {
		h := t.hits[class]
		fmt.Printf("hits, %s: p90 %v, p99 %v\n", class, h.Quantile(0.9).Round(time.Millisecond), h.Quantile(0.99).Round(time.Millisecond))
	}
}
