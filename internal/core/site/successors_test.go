package site_test

import (
	"maps"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/site"
)

func TestSparesAreSpreadEvenlyAndThenStay(t *testing.T) {
	type counts = map[string]int
	for name, c := range map[string]struct {
		named   counts
		waiting int
		private string
		want    counts
		told    int
	}{
		"newcomers":             {counts{}, 400, "", counts{"b:1": 100, "c:1": 100, "g:1": 100, "h:1": 100}, 400},
		"a little uneven":       {counts{"b:1": 85, "c:1": 115, "g:1": 100, "h:1": 100}, 0, "", counts{"b:1": 85, "c:1": 115, "g:1": 100, "h:1": 100}, 0},
		"orphans and a restart": {counts{"c:1": 100, "g:1": 100, "h:1": 100}, 100, "", counts{"b:1": 100, "c:1": 100, "g:1": 100, "h:1": 100}, 100},
		"a restart":             {counts{"c:1": 150, "g:1": 150, "h:1": 150}, 0, "", counts{"b:1": 90, "c:1": 120, "g:1": 120, "h:1": 120}, 90},
		"of a private relay":    {counts{"c:1": 150, "g:1": 150, "h:1": 150}, 0, "b", counts{"c:1": 150, "g:1": 150, "h:1": 150}, 0},
	} {
		m := newMesh(t, "abc")
		for relay, state := range m.states {
			state.Spares, state.Parking, state.Public = true, 4000, relay != c.private
		}
		m.run(time.Second)
		told := 0
		for range time.Minute / site.TickEvery {
			m.run(site.TickEvery)
			for referral, from := range m.sites["a"].Successors(maps.Clone(c.named), c.waiting) {
				if from == "" {
					c.waiting--
				} else {
					c.named[from]--
				}
				c.named[referral.Near[0].Address]++
				told++
			}
		}
		if !maps.Equal(c.named, c.want) || told != c.told {
			t.Errorf("%s: %d were told, which left %v", name, told, c.named)
		}
	}
}
