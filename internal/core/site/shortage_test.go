package site_test

import (
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/site"
	"github.com/hitless/hitless/internal/format/lite"
)

func TestARelayKnowsWhenMostOfItsSiteHasNoRoom(t *testing.T) {
	silence := func(m *mesh, name string) {
		m.sites["g"].Quiet(name, true)
		m.sites["h"].Quiet(name, true)
	}
	for about, c := range map[string]struct {
		load   int
		relays string
		strike func(m *mesh, name string)
		want   site.Shortage
	}{
		"two are silent":                 {700, "bc", silence, site.None},
		"half are silent":                {700, "bcd", silence, site.OfAll},
		"half of an idle site is silent": {100, "bcd", silence, site.None},
		"most are late":                  {700, "bcd", func(m *mesh, name string) { m.states[name].Late = true }, site.OfAll},
		"most refuse newcomers":          {700, "bcd", func(m *mesh, name string) { m.states[name].Newcomers = false }, site.OfNewcomers},
	} {
		m := newMesh(t, "abcd")
		for _, state := range m.states {
			state.Load, state.Spares, state.Parking = c.load, true, 1000
		}
		for name := range strings.SplitSeq(c.relays, "") {
			c.strike(m, name)
		}
		m.run(time.Second)
		if named := lite.IsAlsoFull(lite.WithRetry(m.sites["a"].AlsoFull(), time.Second), "D:1"); named != strings.HasPrefix(about, "most") {
			t.Errorf("%s: a refusal's naming of d is %v", about, named)
		}
		if m.sites["a"].HearsMost() == strings.HasPrefix(about, "half") {
			t.Errorf("%s: that it hears most is %v", about, m.sites["a"].HearsMost())
		}
		parks := false
		for range m.sites["a"].Successors(nil, 1000) {
			parks = true
		}
		if m.short["a"] != c.want || parks == (c.want == site.OfAll) {
			t.Errorf("%s: the shortage is %d, and parking is %v", about, m.short["a"], parks)
		}
	}
}
