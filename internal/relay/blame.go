package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/status"
)

// failureNoticed is how far apart a switch and routing can be in noticing one failure.
// A splicer leaves a silent path at once, and its link takes seconds to go down.
const failureNoticed = 5 * time.Second

// pathCauses are those that a path can bring about. The rest are planned, or are the ingress's word on its source.
var pathCauses = []string{"path_broken", "silent", "late", "incomplete"}

// failedPart names the relay of a switch's old route that failed at about that time, or else
// the link. Of several it takes the nearest, since the rest may only have been behind it.
func failedPart(sw status.Switch, failures map[route.Part]time.Time) string {
	if sw.Paused || !slices.Contains(pathCauses, sw.Cause) {
		return ""
	}
	failed := func(part route.Part) bool {
		at := failures[part]
		return at.After(cmp.Or(sw.Since, sw.At).Add(-failureNoticed)) && at.Before(sw.At.Add(failureNoticed))
	}
	hops := sw.From.Hops
	if i := slices.IndexFunc(hops, func(hop string) bool { return failed(route.Part{A: hop}) }); i >= 0 {
		return "relay " + hops[i]
	}
	for i := 1; i < len(hops); i++ {
		if part := (route.Part{A: min(hops[i-1], hops[i]), B: max(hops[i-1], hops[i])}); failed(part) {
			return "link " + part.A + " to " + part.B
		}
	}
	return ""
}
