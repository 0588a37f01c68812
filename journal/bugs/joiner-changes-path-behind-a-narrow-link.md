# A joiner changes path behind a narrow link, and skips a group

**Found by** a tester who compared sweeps before and after the fix for [two edges on a narrow link](joiner-makes-another-edge-skip-on-a-narrow-link.md), which caused it. It was never released.

**How it showed.** A lone source's video and sound crossed a link with room for 1.65 copies, and two paths led on from there to the edge. Its first viewers skipped their second group,
in the simulator and on real processes. With the last release they skipped nothing.

**Cause.** The second path reported the backlog of the first, since they share that link's feed. The joiner took it for another edge's copy, and changed to it while its first groups were coming.

**Fix.** A joiner changes only to another source.

**Test.** `TestAJoinerKeepsItsPathToTheOnlySourceBehindANarrowLink` in the simulator.

**Cost.** None seen: of 2,400 seeds with a narrow link, the same ones fail.
