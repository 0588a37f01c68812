package relay

import (
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/status"
)

var oldRoute = status.Route{Hops: []string{"edge", "transit", "ingress"}}

func TestASwitchNamesWhatFailed(t *testing.T) {
	type failures = map[route.Part]time.Time
	now := time.Now()
	for _, c := range []struct {
		cause  string
		outage time.Duration
		failed failures
		want   string
	}{
		{"silent", 0, failures{{A: "edge", B: "transit"}: now, {A: "transit"}: now.Add(2 * time.Second), {A: "ingress"}: now}, "relay transit"},
		{"silent", 0, failures{{A: "ingress", B: "transit"}: now, {A: "transit"}: now.Add(-time.Minute)}, "link ingress to transit"},
		{"silent", 0, failures{{A: "elsewhere"}: now}, ""},
		{"reroute", 0, failures{{A: "edge", B: "transit"}: now.Add(time.Second)}, ""},
		{"source_lost", 0, failures{{A: "transit"}: now.Add(3 * time.Second)}, ""},
		{"path_broken", time.Minute, failures{{A: "ingress"}: now.Add(-59 * time.Second)}, "relay ingress"},
	} {
		if got := failedPart(status.Switch{At: now, Since: now.Add(-c.outage), Cause: c.cause, From: oldRoute}, c.failed); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

func TestASwitchKeepsWhatItNamedThoughThatFailsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		log, failures := newSwitchLog(), map[route.Part]time.Time{}
		go log.run(t.Context(), nil, func() route.Topology {
			mu.Lock()
			defer mu.Unlock()
			return route.Topology{Failures: maps.Clone(failures)}
		})
		for range 2 {
			log.add(status.Switch{At: time.Now(), Cause: "silent", From: oldRoute})
			time.Sleep(2500 * time.Millisecond)
			mu.Lock()
			failures[route.Part{A: "transit"}] = time.Now()
			mu.Unlock()
			time.Sleep(20 * time.Second)
		}
		for i, sw := range log.list() {
			if sw.Failed != "relay transit" {
				t.Errorf("switch %d names %q", i, sw.Failed)
			}
		}
	})
}

func TestASwitchAfterAPauseOfThisRelayBlamesNoOther(t *testing.T) {
	now := time.Now()
	if got := failedPart(status.Switch{At: now, Cause: "silent", From: oldRoute, Paused: true}, map[route.Part]time.Time{{A: "ingress"}: now}); got != "" {
		t.Errorf("it blames %s", got)
	}
}
