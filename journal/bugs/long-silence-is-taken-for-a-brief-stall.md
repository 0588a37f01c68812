# After two brief stalls, a silent failover was 0.8 s late

**Found by** an independent test of [the fix for recurring stalls](slow-hosts-change-the-source-again-and-again.md), which caused it. It was never released.

**How it showed.** A source paused twice for 0.9 s, and the one on the air then hung. The hit was 810 ms, and a viewer with a budget of 2.6 s skipped a group.

**Cause.** For ten minutes every silence got the longest grace, however long it had lasted and whatever the viewers' budgets.

**Fix.** A source that is a second behind is given up at once, as it is at other times. The longer grace is not given if the shortest budget has less than 1.2 s to spare (`waitsOutStalls` in `splice/grace.go`).

**Tests.** `TestALongSilenceIsNotTakenForOneMoreBriefStall` in `internal/check/sim`, and `TestBriefStallsAreNotWaitedOutAtTheCostOfAShortBudget` in `internal/core`.

**Cost.** Beside such a budget, brief stalls change the source as often as in the last release. Otherwise a source that hangs in a group's last 0.4 s still makes it up to 800 ms late, since a brief stall looks the same until then.
