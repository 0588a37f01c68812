# A stall at a step in the timestamps lost fresh groups

**Found by** an independent test of feeds. The wait that caused it was never released.

**How it showed.** A lone source stalled for 1.5 s at a splice, and caught up at 1.2 times its pace. Viewers waited 8 s, and lost three groups that would have fitted their budget.

**Cause.** After a step that comes with a pause, the input is held until it has stopped gaining, to see how much of the pause was a hold-up. Nothing bounded that. A seeded story then showed that the group under way was dropped too, even when all of the pause was taken back.

**Fix.** The pause bounds what is left to gain. Once groups that are so late would be in time, the whole pause is taken back and the input goes on. A step with no pause left and no loss cuts no group.

**Test.** `TestAShortStallAtAStepLosesNothingHoweverSlowlyItIsMadeUp`, seeded, in `test/feeds`.

**Cost.** A sender that really restarted, and then gains slowly, can be left up to 1.25 s late.
