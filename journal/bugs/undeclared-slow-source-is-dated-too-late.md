# An undeclared source of a picture a second or less is briefly dated too late (open)

**Found by** a tester who read the fix for [frame rates](change-of-frame-rate-misdates-groups.md), in virtual time. It shows before that fix too.

**How it shows.** Main sends one picture a second and declares nothing. Its standby sends five, and trails by 400 ms. One or two of main's first groups are dated 400 ms too late, so a slow reader could get them that much over its budget.
In 400 random runs, four were of this kind. A fifth had an error of 290 ms in one group of a lone source, after a stall.

**Cause.** Not traced in full. The error equals the standby's lag, so the standby probably dates those groups while main's ingress has yet to report a cover.

**Test.** `TestTheFirstGroupsOfAnUndeclaredSlowSourceAreDatedByItsLead` in `internal/core`, expected to fail.

**Tried.** Nothing yet.
