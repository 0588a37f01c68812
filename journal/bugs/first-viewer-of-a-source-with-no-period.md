# The first viewer of a source with no period starts badly (open in part)

**Found by** sweeps of the simulator with `-sources stamped`. A source with no clock fails the same way, and did before tracks had one.

| The track is first asked for | What happens |
|---|---|
| As its source, which sends groups of two frames whole, falls 1.7 s behind | A group is delivered 4.17 s old. One crowded seed in 23,000. |
| Over a link that is coming back, with a round trip of 1.3 s | A group is skipped, in 117 of 150 variations. With a period, 4 fail. |
| Over a route with a round trip of 1 s, which opens late | `unavailable` comes for a channel that could be served, in 23 of 150. With a period, none. |

**Cause.** In each, nobody had asked for the track lately, so its ingress had measured no period. These sources have no catalog that lists it, which would have the ingress follow it from the start.

**The third is fixed.** The ingress first dates a group that is under way by when it asked for it. By that date it could not end in time, so the edge gave up 1 s before it came.
`bringsGroup` now waits while the source is unheard, and then goes by the frames that have come. All 150 variations pass. The signal can be up to 2.8 s later for a source that is stalled when first heard, which is within P4.

**No relay can mend the other two.** In the first, the source sends a cached group, and its next comes 2 s late. No frame has ever come on time, so a source that is 1 s less late sends the same.
In the second, the request reaches the source after the missing group is over, and a stock source then sends only its latest. The viewer starts one group later, and skips none after that.
Both need a source whose catalog and line-up list no such track, so nothing could have asked sooner.

**Test.** `TestTheFirstViewerOfASourceWithNoPeriodStartsWell` in `internal/check/sim`, with those two cases marked as expected to fail.
