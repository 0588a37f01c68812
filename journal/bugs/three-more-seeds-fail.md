# Three more seeds fail (open)

**Found by** sweeps of fresh seeds in the simulator. None has been run on real processes. The tests are in `internal/check/sim`, marked as expected to fail.

Seed 950093883, with mixed sources, was [a source of whole groups that lost its first](source-of-whole-groups-loses-its-first.md), and is fixed.

## A slow source is left late behind a link that was narrow

**How it shows.** Seed 950016848, crowded. A source that sends five frames at a time slows to half speed, 22 s after a link that both routes cross has recovered. The other source is asked 3.9 s later, and one group is skipped.

**Cause.** By the trace and the code, the link is taken for narrow for 30 s, and the standby may then have it only if it has less left to send (`deservesLink` in `splice/crowd.go`). No fix has been tried.

**Test.** `TestASlowSourceIsLeftInTimeBehindALinkThatWasNarrow`.

## A starved edge stays on its own late source

**How it shows.** Seed 971000405. An edge with 13% of a core serves its own source, which is 0.9 s late. One group comes just over 3 s after the last one's end, while the other source is on time.

**Cause.** Not traced. No fix has been tried.

**Test.** `TestAStarvedEdgeLeavesItsOwnLateSource`.
