package core

import (
	"slices"
	"strings"

	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/format/media"
)

// A bridge is a track from another source than the one that its viewer is watching. It is held as a preview is,
// but with all the channel's sources, of which that one ranks last. So it fails over like any track, and means
// the same at every relay.

// avoidMark begins the source in a bridge's path. No source's name has a control character.
const avoidMark = "\x00"

func bridgePath(channel, avoid string) string { return media.Preview(channel, avoidMark+avoid) }

// avoided returns the source that a path avoids, if it is a bridge's.
func avoided(path string) (source string, ok bool) {
	_, source = media.CutPreview(path)
	return strings.CutPrefix(source, avoidMark)
}

// avoiding returns a plan with one source's routes last. The paths stay, since a standby's already avoids the best route's relays.
// The first is marked as taken: a bridge is of no use while it waits out a hold on the wrong source.
func avoiding(plan []route.Route, source string) []route.Route {
	var others, own []route.Route
	for _, r := range plan {
		if r.Taken, r.ByOperator = 0, false; r.Source == source {
			own = append(own, r)
		} else {
			others = append(others, r)
		}
	}
	if plan = slices.Concat(others, own); len(plan) > 0 {
		plan[0].Taken = 1
	}
	return plan
}
