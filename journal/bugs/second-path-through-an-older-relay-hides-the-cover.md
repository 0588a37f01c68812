# A second path through an older relay hides a source's cover

**Found by** a tester who read the fix for [frame rates](change-of-frame-rate-misdates-groups.md), in a mesh that was half upgraded.

**How it showed.** Main sent 25 pictures a second to an upgraded ingress, and the standby one in 2 s to an older one. When main died, an upgraded edge skipped 10 groups, though main's cover should have dated them.

**Cause.** The edge also watched main by a second path, through the older relay. All paths to a source set the same clock, and that one's reports marked it as having no cover.

**Fix.** A report without a cover takes its group's start from another path to the same life of the source, if that is at most a group behind.

**Test.** `TestASlateInAHalfUpgradedPairIsDatedLikeMain` in `internal/core`. `TestAHalfUpgradedPairOfOneFrameRateIsDatedAlike` guards the ordinary case.

**Cost.** None known.
