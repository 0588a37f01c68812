# Sound stays ahead of its picture after a sender restarts with later timestamps

**Found by** the random stories of `test/feeds`.

**How it showed.** A sender was away for 8 s on an unchanged port, and came back 10 s ahead. Its sound was numbered five groups ahead of its picture for good.

**Cause.** The pause was counted again for the second block of sound, which then chose the shift from before the step.

**Fix.** A pause is counted once.

**Test.** `TestSoundTakesAJumpAfterAPauseWithItsPicture` in `test/feeds`.
