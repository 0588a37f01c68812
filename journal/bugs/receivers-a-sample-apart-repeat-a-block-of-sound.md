# Receivers that were a sample apart repeated a block of sound

**Found by** the recorded check, at seed 97013, where it showed again when the seed was run a second time.

**How it showed.** 21 ms of sound came twice at a failback (P1). The two receivers had stamped it one sample apart, and it began exactly on a boundary, so each put it in another group. With 48 kHz and groups of 2 s, one boundary in four can have such a block. A change the other way would have lost it.

**Causes.** Each left the two apart for good, since a receiver took anything under 1.5 ms for agreement.

- Sound's times were rounded wrongly below 0, and differently after a wrap. A receiver that counted on through a wrap differed from one that started afterwards.
- A receiver that restarts takes its partner's shift, and adds later steps to that. It rounded the two parts to samples separately, where its partner rounded their sum.
- A step is measured by the track that shows it first, which need not be the same at both.

**Fix.** Every wrap adds the same number of samples, and only the sum of the shifts is rounded. The receiver that gives way takes its partner's shift to the microsecond, with no new search for the grid.

That seed then ran twice with no sound twice.

**Not done.** A tolerance at the boundary was reasoned through. It only moves the time at which the two disagree, and would part this release from the last.

**Tests.** `TestReceiversThatHaveCountedDifferentWrapsStampSoundAlike` in `internal/clients/transmux`, and `TestAReceiverThatRestartsBetweenStepsCutsSoundAsItsPartnerDoes` and `TestReceiversThatMeasureAStepByDifferentTracksCutSoundAlike` in `test/feeds`. Six of 12 seeds of the second failed before, and every case of the third.

**What is left.** Receivers that measure a step by different tracks differ until word has passed between them, which takes a group or two. So do two whose shifts are estimates, for which the judge in `test/feeds` allows 40 ms of sound twice.
