# The PCR runs fast after a feed begins to come sooner

**Found by** a check of what the code assumes of other programs.

**How it showed.** A step of 90 ms made it 40 ppm fast, where ISO 13818-1 allows 30.

**Cause.** The rate was proportional to how far the clock was behind, and any step under 100 ms counted as drift.

**Fix.** The encoder's pace is the median of five, each between the means of two stretches of 4 minutes, so a step changes none of it. What the clock is behind adds at most 5 ppm. It was then 4 ppm fast.

**Rejected,** by reasoning. A lower bound for steps would bias the drift wherever ages are noisy. A dead zone fails for an encoder whose own drift sits at its edge.

**What is left.** It follows an encoder's pace after about 16 minutes, and within some more. The standard's 0.003 ppm a second would take hours, and more delay than there is in hand.

**Test.** `TestAFeedThatBeginsToComeSoonerLeavesTheClocksRateAlone`.
