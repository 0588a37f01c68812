# A source without timestamps that slows in its first groups is left late

**Found by** a random run of the outside check, on real processes.

**How it showed.** A lite-04 source went at half speed from its second group, and its standby was 0.4 s late. The standby had the third group whole a second before viewers got it, 3.45 s after a fault.

**Cause.** With neither timestamps nor a period, only the standby's finishing showed the source to be late. The edge then allowed the most skew and a grace, though the source had 3 frames of 10.

**Fix.** The edge works out when the copy will end at its pace so far, given as many frames as the last group had. If that is after the longest grace, it asks the standby and takes its copy (`outpaced` in `splice/pace.go`).

**Test.** `TestASourceThatSlowsInItsFirstGroupsIsLeftInTime` in `internal/core`.

**Cost.** In a track's first 20 s, such a source can lose its place for a group in which its frame rate falls far below the standby's.
