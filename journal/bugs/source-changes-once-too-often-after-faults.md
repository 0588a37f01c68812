# The source changes once too often after several faults (open)

**Found by** a sweep of 100,000 fresh seeds with `-crowded`. The last release passes the first case.

**How it shows.** After faults that come close together, the source changes four times with no fault in between, where the judge allows three.

**Cause.** Not known, and no fix has been tried.

**Test.** `TestThreeSourcesSettleAfterTwoDrains` and `TestSourcesSettleLongAfterTheLastFault` in `internal/check/sim`, marked as expected to fail.
