# A viewer with a short budget resumes late at an edge that lacked its channel

**Found by** the judge of `test/promises`, once it ran P2's clock for short budgets too.

**How it showed.** A viewer has a budget of 3 s, and its sources are 400 ms apart. Its edge pauses early in a group, and it moves to one where nobody watches the channel. It skips that group, and has the next 3.1 to 3.4 s after the fault. With 3.2 s of budget, or an edge that already carries the channel, it skips nothing.

**Cause.** In virtual time the group reaches the viewer when it is 2.5 s old, and the library drops it. The paused edge was also the only way to the other source. The new edge has never heard that one, so it holds 0.5 s back in case it was the earlier.

**Tried.** A change to the budget below which a viewer checks on its relay in mid-group did nothing: 3 s is already below it.
Passing on the old edge's word that the source had no lag mended the test, but [served stale groups](survivor-loses-groups-within-the-budget.md).

**Fix.** The old edge tells the ingress that it has [measured the lead](survivor-loses-groups-within-the-budget.md), and the ingress tells the new one.

**Test.** `TestAShortBudgetResumesInTimeAtAnEdgeThatLackedTheChannel`, in `internal/check/world`, with and without a period.
