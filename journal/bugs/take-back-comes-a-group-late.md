# A take back to a source that trails comes a group late

**Found by** seeds 7301638 and 7302729 with `-takes -sources mixed`: 2 of 3,000.

**How it shows.** Groups last 0.5 s. The operator takes a source that has no clock and sends whole groups, and within 3 s takes the other back, which trails by over 0.4 s.
A third group still comes from the first, where two are promised. Nothing is skipped.

**Cause.** A taken source is given time to begin by how far its births trail. Whole groups with no clock are born as they arrive, so it seemed not to trail, and was left as silent.

**Fix.** The ends of their groups count too. Of 150 scenarios near it 147 failed, and none does now.

**Test.** `TestASourceThatTrailsAGroupIsTakenBackInTime` in `internal/check/sim`.
