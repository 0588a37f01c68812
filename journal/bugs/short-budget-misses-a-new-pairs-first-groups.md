# A viewer with a short budget missed a new pair's first two groups

**Found by** the [judge of `test/promises`](judge-accepts-a-late-resumption.md), now and then on busy cores.

**How it showed.** A pair declared no period, and its standby lagged by 400 ms. A viewer with a budget of 3 s started on the third group (P2).

**Cause.** An edge holds such a source's first groups until its partner has ended them too, in case they were cut. They are then 2.4 s old.
They also carried 0.5 s of doubt, since a source's lead counts as known only once it has a steady period. That left 50 ms for the way to the viewer.

**Fix.** A group that every source has finished, and began within the allowed skew, carries no such doubt (`endedByAll` in `dating/skew.go`). The edge had waited for just that word.

**Test.** `TestAShortBudgetHasRoomForTheFirstGroupsOfASkewedPair` in `internal/core`. The judge no longer skips a run for such a start.

**Cost.** None was seen.
