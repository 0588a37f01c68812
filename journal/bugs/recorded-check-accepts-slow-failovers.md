# The judge of recorded runs accepts slow failovers, and voids too much

**Found by** an independent review of the checks.

**How it shows.** Given planted records, the judge in `test/promises` accepts a failover of up to 5.9 s where P2 allows 3 s. A hiccup of 120 ms in the recorder voids two groups that were skipped with no fault.

**Cause.** `resumptions` runs no clock if another fault follows within 3 s, if the budget is under 4 s, or if the standby is over 500 ms behind. `excused` ignores a hiccup's length.

**Open.** No fix has been tried, since it must be checked against every recorded fault test on a quiet machine. `TestTheJudgeHoldsEveryFailoverToThreeSeconds` and `TestAShortHiccupDoesNotExcuseTwoSkippedGroups` are expected to fail.
