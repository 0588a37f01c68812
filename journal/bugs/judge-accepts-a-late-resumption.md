# The judge of real processes accepts late resumptions

**Found by** an independent audit of the project's checks.

**How it showed.** `test/promises` accepted 5.9 s for P2's 3 s if any second fault followed, 5 s for a budget under 4 s, and 3.5 s beside a standby that was 520 ms behind. A hiccup of 120 ms voided two skipped groups.

**Cause.** The clock was not run at all in those three cases. A hiccup voided whatever was near it.

**Fix.** The clock runs from every fault, if an owed group ends 150 ms before it is up. A further fault stops it only if it strikes that group's way in the clock's last second.
A hiccup excuses twice its length, and one skip, since it stalls the sources. Three hiccups in 5 s still void what is near them. Without that rule, eight meshes on four cores gave hundreds of breaches that were the machine's.

**What it then found,** in about 115 recorded runs. A run that has only the first two counts as skipped.

- A viewer with a budget of 3 s skips a group and resumes after up to 3.5 s, when [its edge pauses](short-budget-resumes-late-at-a-cold-edge.md), which is now fixed. On busy cores, the stall of a leading source did it too.
- When a source, a transit relay and the viewer's edge failed within 0.6 s, on busy cores, distant viewers resumed 3.04 to 3.11 s after the first. Two like scenarios in virtual time kept the promise.
- On busy cores, a viewer with a budget of 3 s can miss a new pair's first two groups, if it declares no period and its standby lags by 400 ms. They are delivered only after the standby's copy. That is [fixed](short-budget-misses-a-new-pairs-first-groups.md), and fails a run again.

**Tests.** `TestTheJudgeHoldsEveryFailoverToThreeSeconds`, `TestAShortHiccupDoesNotExcuseTwoSkippedGroups` and `TestAHiccupExcusesTwiceItsLength`. Two older cases had expected the lenient verdict, and now expect the breach.

**CI.** Its long runs now share their slots, and eight more scenarios use the time that was idle.
