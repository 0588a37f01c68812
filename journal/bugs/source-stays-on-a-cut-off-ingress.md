# A source stays on an ingress that is cut off, and the channel is dark

**Found by** the check of the promises from outside.

**How it showed.** The last source listed two relays. The first lost all its links but still answered the source, so every viewer was `unavailable` for as long as the cut lasted.

**Cause.** A source moved only from a relay that was down, silent or draining.

**Fix.** A relay that has no link, or has just lost sight of half the mesh, says `cut off` in its answers to a source's probes. The library then publishes at a relay on another side too, and keeps the first for that side's viewers until the cut heals.
The `move` notice would not do: the library would leave the first relay's stock viewers dark, and go back and forth when both are cut off.

**Tests.** `TestAPublisherWhoseRelayIsCutOffPublishesAtAnotherToo` in `client`; `TestARelayThatReachesHalfTheMeshOrLessIsCutOff` in `internal/core/route`; `TestASourceLeavesNoViewerBehindACut` in `test/e2e`.

**Cost.** A source sends a copy to each side while the cut lasts. Older libraries and stock publishers ignore the code.
A source that stays on the larger side does not look for viewers on the smaller, and nor does one that connects over a minute into a cut to a side that has links of its own.
