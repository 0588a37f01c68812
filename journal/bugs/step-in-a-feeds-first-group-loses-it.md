# A step at the end of a feed's first group lost that group

**Found by** the recorded check.

**How it showed.** Both receivers started, and the timestamps stepped within 0.75 s of their first release. The programme began a group late.

**Cause.** The publisher noted arrivals only once it was on the air, so it took its own start for the end of a silence, and the step for a restart of the sender.

**Fix.** It notes them from the first.

**Test.** `TestAStepInAFeedsFirstGroupsLosesNothing`, seeded, in `test/feeds`.
