# A loss that hides a step leaves a pair with two shifts

**Found by** an independent test of the fixes, with random feeds on real processes.

**How it showed.** The standby's feed was out for 4 s, in which the timestamps stepped back by 1.2 s. At the next splice, 9 s later, viewers got 1 s of pictures twice and a cue twice, and sound was 1.2 s out of step from then on.

**Cause.** The standby saw only a hole. Its partner's word still had the old shift, so it noted that the two agreed, and then took the new shift for a step in the partner's feed alone. It adopted that only at the next splice, which had ended it.

**Fix.** A hole can hide a step, so after one a partner's word counts as agreement only once it must be newer.

**Test.** `TestAReceiverWhoseLossHidAStepTakesItsPartnersShift` in `test/feeds`.

**Cost.** None was found.

**Two more causes** showed when the story was run again. The standby took the next splice for a loss, since that only made up the time which its feed had lost: it now forgets its feed's pace when its times move. And no cue was sent from a move until the new boundaries were found, so one was lost (`TestACueIsSentWhileNewBoundariesAreLookedFor`).
