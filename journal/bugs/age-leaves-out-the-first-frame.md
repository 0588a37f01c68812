# An age leaves out the time that the first frame covers

**Found by** a review of the breaches that the documents admitted, and of the simulator's failing seeds.

**How it showed.** The simulator served groups over their budget by up to a frame's time: 350 ms at a frame a second.

**Cause.** The edge learnt that time neither from a source's earlier connection, nor from a group without timestamps that was held up and so seemed to fill its period.

**Fix.** It learns from an earlier connection's group if it has no other, and goes by the count of frames where there are no timestamps.

**Test.** The three `cover-*.yaml` in `internal/check/sim/testdata`.

**Cost.** Groups without timestamps count as a frame older.
