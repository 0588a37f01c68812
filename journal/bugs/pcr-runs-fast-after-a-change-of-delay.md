# The PCR runs fast after a feed begins to come sooner

**Found by** a check of what the code assumes of other programs.

**How it showed.** A step of 90 ms made it 40 ppm fast, where ISO 13818-1 allows 30.

**Cause.** The rate was proportional to how far the clock was behind, and any step under 100 ms counted as drift.

**Fix.** The encoder's pace is the median of five, each between the means of two stretches of 4 minutes, so a step changes none of it. What the clock is behind adds at most 5 ppm. It was then 4 ppm fast.

**Rejected,** by reasoning. A lower bound for steps would bias the drift wherever ages are noisy. A dead zone fails for an encoder whose own drift sits at its edge.

**The change of rate.** It took up an encoder's pace a hundred times faster than the standard's 0.003 ppm a second. At that limit an encoder that is 30 ppm out takes three hours to follow, and moves the delay by under 0.25 s, which is in hand.
So the clock keeps to the limit until it is 0.25 s out. Only an encoder that is further from the machine's clock than the standard allows takes it there, or several small steps in the feed's delay.

**Tests.** `TestAFeedThatBeginsToComeSoonerLeavesTheClocksRateAlone` and `TestTheClockFollowsAStandardEncoderNoFasterThanTheStandardAllows`.
