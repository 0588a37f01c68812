# A relay that was drained and starts again beyond a cut is never looked for

**Found by** a tester of the core.

**How it showed.** A lone source listed two relays. The second was drained, lost its links while it was away, and started again. Its viewers were `unavailable` for as long as the cut lasted. After a kill they played in 3 to 4 s.

**Cause.** Only a relay that left without draining counted as missing, so the source's relay never said that it was cut off.

**Fix.** A drained relay that the mesh file still lists is missing once it has been away for 3 s.

**Test.** `TestADrainedRelayOfTheMeshFileIsMissedUntilItIsBack`. The tester's scenario holds.

**Cost.** A restart that takes longer than that has each source log a warning and ask its other relays, in turns, as after a crash.
Without a mesh file, a relay that drains is still taken to have left for good: nothing says that it is meant to return.
