# A standby with earlier keyframes takes the viewers

**Found by** an independent test of the clients. The last release has it too.

**How it showed.** Two encoders shared no clock. When the standby started with keyframes 0.7 to 1 s before the main source's, the picture moved to it at once and repeated 0.7 s, and the sound followed 10 s later. After restarts in turn, the only live source was dark for 14 s.

**Cause.** A newcomer takes the nearest number, so it can lead by half a group, and such leads add up. The edge took them for the other source's lateness.

**Fix.** Sources of different feeds are each dated by their own groups, while they are within a group and a quarter. A group that a source with another shift has finished is no sign that the active one is late.

**Test.** `TestAStandbyWithItsOwnKeyframesMovesNobody` and `TestEncodersThatRestartInTurnWithLaterKeyframesStayLive` in `test/feeds`.

**Cost.** Of two such encoders, one that was up to 2.5 s slower from its start is not known to be late.

**A second cause** kept the real processes dark. An ingress carries a source's timetable over to its next connection, so the restarted encoder was late by its own last run. It no longer does where the new connection states another shift (`TestAnEncoderThatRestartsWithLaterKeyframesIsNotLateByItsLastRun`).
