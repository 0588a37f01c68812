# A passing rise in the round trip brings a false `too long`

**Found by** an independent, recorded check.

**How it showed.** With 2 s groups and a budget of 3 s, a round trip of 2 s for 10 s ended a browser's watch for good.

**Cause.** `Turn.judgeLateness` counted half the round trip as part of the group's length.

**Fix.** If groups would fit the budget but for the round trip, the signal is `unavailable`, with the same words.

**Test.** `TestALongRoundTripDoesNotMakeGroupsTooLong`.

**Cost.** A viewer whose line is always so long keeps asking.
