# A starved edge is slow to leave a source that sends whole groups (open)

**Found by** the developer who was fixing a related bug.

**How it shows.** In the simulator, crowded seed 830001233. A viewer has just joined on a source that sends each group at once. That falls far behind, the next source lags, and the edge is starved. Playback resumes after 3.16 s.

**Cause.** Such a source is silent between groups, so its fault shows only when a group is overdue. The edge has yet to learn the skew, and allows 650 ms for it. It is starved before that has passed.

**Test.** `TestAStarvedEdgeLeavesABatchingSourceInTime` in the simulator, expected to fail.

**Tried.** Nothing yet.
