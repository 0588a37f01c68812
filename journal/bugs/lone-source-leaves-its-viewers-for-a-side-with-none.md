# A lone source leaves its viewers for a side of a cut that has none

**Found by** a tester of the core, whose scenario another reran after the fix for a publisher that fills its uplink.

**How it showed.** A channel's only source had an uplink of 1.5 times its bitrate. Its relay, which had all the viewers, was cut off. The source moved to the larger side, and viewers who couldn't follow were dark until the cut healed.
The last release kept them playing, and darkened the other side.

**Cause.** With room for one copy, the publisher chose by the number of relays. It was not told where the channel was watched.

**Fix.** A relay tells a publisher whether its side wants the channel, and a side with viewers comes before one with none (`client/copies.go`).
Viewers can join the other side later, and an ingress hears of them only while it has the source. So the publisher stays connected there, and sends no media.
It turns to that side once only that side has viewers, or once both have if an earlier source serves its own. A side that has viewers and is not served is left outright, so that they are told to move, and is dialled again if the served side loses its own.

**Tests.** `TestAPublisherOnANarrowUplinkLeavesNoViewersForASideWithNone`, `TestAPublisherOnANarrowUplinkFollowsTheViewersOfACut` and the others of `sides_test.go` in `client`;
`TestAnIngressKnowsWhetherItsSideWatchesASource` in `internal/core`.

**Cost.** A notice, `watched`, for which the relay looks at each named source's feeds every 3 s. The side that gets no media shows the source as stalled, and its first viewer can wait 7 s for a group, or 9 s if the served side loses its last viewer only then.
Where both sides have viewers, a line with room for one copy can serve only one.
