# A stock viewer's raised budget has no room for a failover

**Found by** an independent recorded check.

**How it showed.** Two sources publish groups of 4 s, and the standby trails by 250 ms. A stock viewer at a third relay asks for a max latency of 100 ms, and plays. Kill the main source.
The viewer gets `unavailable`, skips six groups, and resumes 25 s after the fault (P2). With a max latency of 1 s it skips nothing.

**Cause.** `widenBudget` (`session/send`) raises the budget to the group's length plus what was asked, or to 4 s if that is more. That leaves 2 s for a failover with groups of 2 s, but only 100 ms here. The standby's groups are all over it, until the dead source stops defining the live edge.

**Fix.** A raised budget leaves at least 2 s after a group, as the default does after a usual one.

**Test.** `TestARaisedBudgetHasRoomForAStandbyThatTrails`, in `internal/session/send`.

**Cost.** None that is known.
