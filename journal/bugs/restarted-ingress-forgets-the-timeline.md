# A source that never met its predecessor does not go on from its numbers

**Found by** an independent, recorded check of a secured mesh.

**How it showed.** A lone publisher restarted with its relay after a wrap, and viewers got `renumbered`. A standby that had missed a step of 10 s beyond a partition was taken for late when the main source died, and the channel was dark for over 30 s.

**Cause.** Each relay remembered only the timelines that it had seen end. A publisher acted on a dead source's timeline only in its first word.

**Fix.** Timelines come from the sources' [last words](../last-words.md), which every relay has. A publisher that began a count of its own starts again when it hears of an older one, live or dead. For 3 s after a heal it is told every 200 ms.

**Test.** `TestALoneSourceThatRestartsWithItsRelayGoesOnFromItsNumbers` and `TestAStandbyThatMissedAStepBeyondACutGoesOnFromItsDeadPartner` in `test/feeds`.
