# Three more seeds fail (open)

**Found by** sweeps of fresh seeds in the simulator. None has been run on real processes. The tests are in `internal/check/sim`, marked as expected to fail.

## A lone source of whole groups loses its first after a renumbering

**How it shows.** Seed 950093883, with mixed sources. An undeclared source that sends whole groups at once restarts its count and goes back, within 3 s. The first group of each connection is dropped, and `unavailable` is signalled 40 ms before the next is served.

**Cause.** It is a cost of [not opening with a stalled source's last group](stalled-source-opens-with-an-old-group.md). The group is whole in the opening burst, no frame follows, and a new count's numbers can't date it. The seed passed before that fix.

**Considered.** A group that comes long after the subscription could be taken for live. But a stalled source whose answer was held up looks the same, and its old group would be served.

**Test.** `TestASourceOfWholeGroupsIsServedFromItsFirstAfterARenumbering`.

## A slow source is left late behind a link that was narrow

**How it shows.** Seed 950016848, crowded. A source that sends five frames at a time slows to half speed, 22 s after a link that both routes cross has recovered. The other source is asked 3.9 s later, and one group is skipped.

**Cause.** By the trace and the code, the link is taken for narrow for 30 s, and the standby may then have it only if it has less left to send (`deservesLink` in `splice/crowd.go`). No fix has been tried.

**Test.** `TestASlowSourceIsLeftInTimeBehindALinkThatWasNarrow`.

## A starved edge stays on its own late source

**How it shows.** Seed 971000405. An edge with 13% of a core serves its own source, which is 0.9 s late. One group comes just over 3 s after the last one's end, while the other source is on time.

**Cause.** Not traced. No fix has been tried.

**Test.** `TestAStarvedEdgeLeavesItsOwnLateSource`.
