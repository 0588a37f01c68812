# A site's edges fail back 16 s apart

**Found by** [the check of the promises from outside](../independent-check.md), once. Four viewers changed source four times in 12 s after an edge's crash. Nothing was skipped.

Seed 92006 of [a later check](../broadcast-check.md) showed it again, in both runs. Two edges left a source together, and failed back 18 s apart. A viewer who was handed from the first to the second changed source three times.

**Cause.** Each edge fails back by itself, and its hold doubles with each failure that it has seen of that route. The second edge had also lost its path, which another path had mended with no change of source.

**Fix.** Such a failure lengthens only the wait to return to that path from another to the same source. That seed then had no such change, in two runs.

**Test.** `TestAnEdgeThatHasOnlyChangedPathFailsBackWithItsNeighbour` in `internal/core`.

**A second cause.** Failures were counted by route, so an edge with a new path to the source had no hold at all. [The penalty](../one-penalty.md) is now the source's.
The test is `TestAnEdgeWithANewPathToAFailingSourceFailsBackWithItsNeighbour`.

**Still open.** Two edges that have seen the source itself fail a different number of times, as when one has restarted, still fail back apart. In `bench/world`, two edges of four restarted during a hold, and every promise held. `TestAnEdgeThatMissedASourcesEarlierFailuresFailsBackWithItsNeighbour` is marked.

| Option, not built | Why not |
|---|---|
| Edges pass on that they have failed back | That is a conclusion, and such word once let one edge's trouble move the whole mesh. |
| Only routing's count of a source's flaps sets the hold | It is the same everywhere, but misses stalls that only an edge sees. |
| A library declines a planned move to an edge with another source | It learns the source only from that edge's first group, and a drain can't wait. |

**Built, and not adopted: the ingress states its source's losses.** Each health record has the ages of the last five, which the next ingress inherits, and an edge that sees a failure starts from the penalty that those add up to ([the patch](../one-penalty/stated-losses.patch), 63 lines). The marked test passes with it.
But it covers only disconnections. After two stalls, of which one edge saw only the second, the edges still differ for 54 groups (`TestAnEdgeThatMissedASourcesEarlierStallsFailsBackWithItsNeighbour`, marked), and those are the long holds. Whether a stall cost a failover is known only at each edge. It also decodes every watched channel's records at each update.
