# Beside a source with a cover, one without is dated too late

**Found by** the simulator, in seed 941002171 of `-crowded -sources mixed`, and by a tester who read the fix for [frame rates](change-of-frame-rate-misdates-groups.md).

**How it showed.** A joiner got a group of an undeclared source of one frame a second at the age of 4.1 s. That source's first groups were dated by a standby that trailed it by 0.5 s.

**Cause.** Once any source has a cover, the edge takes only 100 ms off dates, since the rest has been taken off that source's births. A source that is not yet steady has no cover, so nothing took off its long frame.

**Fix.** The edge takes the rest off such a source's whole copies, by their own number of frames. A lag that has been told to its ingress may include that frame, so only the larger of the two counts.

**Test.** `source-without-a-cover-is-as-old.yaml` in the simulator's testdata, and `TestTheFirstGroupsOfAnUndeclaredSlowSourceAreDatedByItsLead` in `internal/core`.

**Cost.** None known.
