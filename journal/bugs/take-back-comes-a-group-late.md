# A take back to a source that trails comes a group late (open)

**Found by** seeds 7301638 and 7302729 with `-takes -sources mixed`: 2 of 3,000.

**How it shows.** Groups last 0.5 s. The operator takes a source that has no clock and sends whole groups, and within 3 s takes the other back, which trails by over 0.4 s.
A third group still comes from the first, where two are promised. Nothing is skipped.

**Cause.** Not traced.

**Test.** `TestASourceThatTrailsAGroupIsTakenBackInTime` in `internal/check/sim` is marked as expected to fail.
