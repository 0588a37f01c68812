# A whole group was passed over until playback was late

**Found by** a sweep of the simulator, seed 7200086153 with `-lineup`.

**How it showed.** The standby had taken over 7 s before, and fell to half speed. The edge's link slowed too. The edge had the main source's copy in time, but skipped it, and resumed after 3.6 s.

**Cause.** When both routes look late, `passedOver` takes that for a shared backlog, and spares viewers another change of source. That wait had no end.

**Fix.** It ends 0.9 s after the group was due, like the other waits that P2 bounds.

**Test.** The simulator's `recent-standby-slows-behind-a-slowed-link`. With `-near`, 118 of 200 seeds failed, and none does now.

**Cost.** One more change of source in that case. 1,000 crowded seeds had the same number of changes before and after.
