# After `renumbered`, a viewer misses a group that the standby has

**Found by** seed 2806011703 with `-sources mixed`. 109 of 150 scenarios near it failed, as at ae1f77f5.

**How it showed.** A viewer starts on a main source whose numbers are astray. A second later that source returns to the standby's count, in the middle of a group.
The viewer is told `renumbered`, and its next group comes 1.5 s later. The standby had the one before, so the judge found P4 broken.

**Cause.** The judge. That group was due before the viewer subscribed anew, while it was on the other count, and a joiner is owed no such group.
`usable` compared the counts only at the two ends of the group's time, and the viewer's whole stay on the other count lay between them.

**Fix.** `usable` also looks at each `renumbered` in between. None of the 150 fails. The 3 s from subscribing anew bind as before.

**Test.** `TestARenumberedViewerStartsAgainInTime` in `internal/check/sim`.
