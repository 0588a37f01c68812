# A source stays on an ingress that is cut off, and the channel is dark

**Found by** the check of the promises from outside.

**How it showed.** The last source listed two relays. The first lost all its links but still answered the source, so every viewer was `unavailable` for as long as the cut lasted.

**Cause.** A source moved only from a relay that was down, silent or draining.

**Fix.** A relay that has no link, or has lost sight of two relays or more, says `cut off` in its answers to a source's probes. The library then publishes at a relay on another side too, and keeps the first for that side's viewers until the cut heals.
The `move` notice would not do: the library would leave the first relay's stock viewers dark, and go back and forth when both are cut off.

**Tests.** `TestAPublisherWhoseRelayIsCutOffPublishesAtAnotherToo` in `client`; `TestARelayThatLosesSightOfSeveralIsCutOffUntilTheyAreBack` in `internal/core/route`; `TestASourceLeavesNoViewerBehindACut` in `test/e2e`.

**Cost.** A source sends a copy to each side while the cut lasts. Older libraries and stock publishers ignore the code.
After a relay is killed for good, sources go on asking their other relays whenever the mesh changes, until it is dropped from the mesh file.
With 1,000 sources that list three relays, the crash of a fourth costs 2,000 handshakes, and a drain and restart of their own while it is down 6,200, against none and 1,800 with the last release.
[A single relay now counts too](source-misses-a-cut-that-its-relay-does-not-count.md).

Counting a relay as cut off for a minute, and only with half the mesh lost, was tried first. A tester found that a longer partition took the source from viewers who had it, and that a smaller side stayed dark.

**What no relay can know.** A stock publisher has one connection, and doesn't say whether it has another address. Its relay could only close that connection. But a cut looks the same from there as the death of every relay beyond it,
and then closing it would darken the only viewers that are left. So it serves its own relay's side.

`TestAStockSourceLeavesAnIngressThatIsCutOff` in `internal/core` shows that, and is marked as expected to fail.
