# A joiner with a long budget is now and then told that groups are too long for 4 s

**Found by** a tester who read the fixes for joiners. 9e1a9ae has it too.

**How it showed.** Viewers asked for 10 s on a channel of 6 s groups, with no fault. About one join in 400 was told "too long for a latency budget of 4s", and then played.

**Cause.** A request for the track's info starts it with the default budget, and the subscription raises that. If the core's verdict on the default crossed the raise, it was taken for one on the new budget.

**Fix.** A verdict that comes within 1 s of a raise counts as one on the earlier budget, so the subscription waits for the core to think again.

**Test.** `TestAVerdictThatCrossesALargerBudgetIsNotHeldAgainstIt`. In eight runs of the tester's scenarios no join was told so, against three before, all in one run.

**Cost.** A joiner whose larger budget really is too short can be told up to 3 s later.
