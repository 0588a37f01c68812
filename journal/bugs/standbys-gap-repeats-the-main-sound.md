# A gap in the standby's input at a step repeats the main source's sound

**Found by** an independent, recorded check of a secured mesh.

**How it showed.** The standby's shift came out 0.5 s higher. The healthy main source adopted it and dropped a group, and viewers got 0.5 s of sound twice.

**Cause.** A shift after a pause is an estimate, and the higher one won.

**Fix.** A source ranks anew whenever it has to estimate. A source whose times move finishes its open groups with the old times.

**Test.** `TestASourceThatHadAGapAtAStepGivesWay` in `test/feeds`.
