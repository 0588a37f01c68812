# A starved edge is slow to leave a source that sends whole groups

**How it showed.** In the simulator, crowded seed 830001233. A viewer had just joined on a source that sends each group at once. That fell far behind, the next source lagged, and the edge was starved. Playback resumed after 3.16 s.

**Found by** a sweep of fresh seeds.

**Cause.** Such a source's fault shows only when its group is due. The edge then asked the best-ranked standby, which was 0.8 s from finishing that group, though a third source had it whole. It was starved before the group came.

**Fix.** A standby that has yet to finish the group is not the last to be asked, if another source has finished it. Joiners already had that rule.

**Test.** `third-source-has-the-group-already.yaml` in the simulator. Its failing neighbours went from 68 of 100 to 1.

**Cost.** With three sources or more, a failover can fetch one more copy of a group, and can go to the dearer source first.
