# Cues in a backlog kept a pause that was taken back

**Found by** the recorded check, in two runs of ten.

**How it showed.** One receiver's feed stalled for 6 to 9 s just as its timestamps stepped, and then brought its backlog. Viewers got each cue of that backlog a second time, as late as the stall was long.

**Cause.** A step that comes with a pause is first taken for a restart, and the pause is added to its shift. When a backlog follows, the shift is corrected, in the samples that wait. The cues that had taken it were left out of that.

**Fix.** Every correction of a step's shift moves its cues too.

**Test.** `TestACueInABacklogThatBeginsWithAStepComesOnce` in `test/feeds`.
