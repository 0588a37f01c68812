# A cue came again after the end

**Found by** the recorded check under random faults, at seed 94013.

**How it showed.** A stock viewer with a budget of 8 s subscribed again just after `ended`. It got a cue that it had had 7 s before, under a raised number.

**Cause.** When a channel ends, an edge's ledger forgets the events that no viewer's budget reaches, and remembers only the date of the last. The viewer's leaving shortened that budget.
But each path dates an event a few milliseconds differently. The witness's copy of the forgotten cue was just after that date, so it passed for new, and went out once the long budget was back.
A flood that pushed events out of the ledger had the same fault.

**Fix.** The ledger stops reaching up to a skew after what it has forgotten.

**Tests.** `TestACueDoesNotComeAgainWhenALongBudgetReturnsAfterTheEnd` and `TestWhatAFloodHasPushedOutIsNotNewAgain`. The first needs links that err in their dates, which the core's rig lacked.
