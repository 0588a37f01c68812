# A step just after a loss put the timestamps ahead by that loss

**Found by** the recorded check.

**How it showed.** A feed lacked 1.2 s, and stepped 0.3 s later. Its timestamps gained 1.5 s, and a cue was that far from its picture. Seeded stories gained up to 3 s.

**Cause.** After a silence, samples count as held up until 0.5 s of them has come. That went by their lengths, so a hole in the sound's times counted as time still owed, and the step got it as a pause.

**Fix.** It goes by how far each sample lies beyond the last.

**Test.** `TestAStepJustAfterALossGetsNoPause`, seeded, in `test/feeds`.
