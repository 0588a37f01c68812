# A small step in the timestamps costs a pair a group

**Found by** an independent test of ingest.

**How it showed.** After a jump of 1 s, both sources undid their shifts and dropped a group. A step back of 0.2 s cost a group at both. A failback or clean exit just after a step back of 1 s skipped one.

**Cause.** A partner's word can be 8 s old, and was believed 3 s after a step. A step back of under 0.25 s passed for reordering. Edges and libraries compared the feed's times across a step, if it was under 1.15 s.

**Fix.** A shift is stated for one picture, and a word from before a source's last step is ignored. A keyframe that is shown before the picture before it is a step. Two groups that are whole periods apart only with their shifts are not compared, in Go and TypeScript.

**Test.** `TestAStepCostsAPairNothing` and `TestAFailoverJustAfterAStepSkipsNothing` in `test/feeds`, `TestAGroupAfterAShortStepBackIsNoRepeat` in `internal/format/fmp4`, and `web/test/stretch.test.ts`.
