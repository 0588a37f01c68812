# After `renumbered`, a viewer misses a group that the standby has (open)

**Found by** seed 2806011703 with `-sources mixed`. 109 of 150 scenarios near it fail, as at ae1f77f5.

**How it shows.** A viewer starts on a main source whose numbers are astray. A second later that source returns to the standby's count, in the middle of a group.
The viewer is told `renumbered`, and its next group comes 1.5 s later. The standby had the one before, whole and within the budget, so the judge finds P4 broken.

**Cause,** from reading the trace. `renumber` starts again on the best source alone, and the standby is not asked to carry. No fix has been tried.

**Test.** `TestARenumberedViewerStartsOnTheStandbysWholeGroup` in `internal/check/sim` is marked as expected to fail.
