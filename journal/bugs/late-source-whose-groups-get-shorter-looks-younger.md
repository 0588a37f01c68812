# A late source whose groups get shorter looks younger than it is

**Found by** a tester who read the fixes for uneven groups, with random programmes and faults in virtual time. It was never in a release.

**How it showed.** A lone undeclared source with timestamps went from groups of 2 s to 1 s or 0.5 s while it was late. Its groups were then dated too late by the difference, and came up to 4.7 s old.

**Cause.** The ingress takes a group with the usual frames in far less than the usual time for a step back in the timestamps (`steppedBack` in `guess/clock.go`).
The usual number of frames and the period are both medians, but a group's length is known one group later than its frames. So for one group the count was the new one and the period the old.

**Fix.** The group must also be shorter than its frames last at the usual rate.

**Test.** `TestALateSourceWhoseGroupsGetShorterKeepsItsAge` in `internal/core`. With real processes the case broke P3 before the fix, and held after it.

**Cost.** None known.
