# The first viewer of a source with no period starts badly (open)

**Found by** sweeps of the simulator with `-sources stamped`. A source with no clock fails the same way, and did before tracks had one.

| The track is first asked for | What happens |
|---|---|
| As its source, which sends groups of two frames whole, falls 1.7 s behind | A group is delivered 4.17 s old. One crowded seed in 23,000. |
| Over a link that is coming back, with a round trip of 1.3 s | A group is skipped, in 117 of 150 variations. With a period, 4 fail. |
| Over a route with a round trip of 1 s, which opens late | `unavailable` comes for a channel that could be served, in 23 of 150. With a period, none. |

**Cause.** Not traced. In each, nobody had asked for the track lately, so its ingress had measured no period. These sources have no catalog that lists it, which would have the ingress follow it from the start.

**Test.** `TestTheFirstViewerOfASourceWithNoPeriodStartsWell` in `internal/check/sim` is marked as expected to fail.
