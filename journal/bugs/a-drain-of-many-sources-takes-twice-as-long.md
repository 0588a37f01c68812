# A drain of many sources takes twice as long

**Found by** a tester with 1,000 library sources. It was never in a release.

**How it showed.** Their relay took 13 to 16 s to drain, against 8 s with the last release. One source on a narrow uplink made it 10 s.

**Cause.** A publisher whose line is behind during a drain sends each group to only one of its two relays. It then stayed at the old one for 9 s more, in case a group was that long.
The rush of 1,000 moves delays probes enough for a sixth of the sources to do so, some of them just before they would have left.

**Fix.** It leaves after the usual 6 s if every track has begun a later group, and the old relay has answered a probe that was sent 300 ms after that. Otherwise it stays until then, and 9 s at most as before.

**Test.** `TestAPublisherOnANarrowUplinkLeavesADrainingRelayOnceThatHasItsGroups`, in `client`. The tester's drain takes 10 s, of which the last 2 are for a few sources.

**Cost.** A track that has stopped still keeps such a publisher for the 9 s.
