# A starved edge resumes late after a batching source skips a group (open)

**Found by** a sweep of 100,000 fresh seeds with `-crowded`. The last release passes it.

**How it shows.** The main source sends whole groups at once, and skips one. The edge runs for 13% of the time from just when that is due. The standby's group comes 3.16 s after the fault.

**Cause.** Not known, and no fix has been tried.

**Test.** `TestAStarvedEdgeResumesInTimeAfterABatchingSourceSkipsAGroup` in `internal/check/sim`, marked as expected to fail.
