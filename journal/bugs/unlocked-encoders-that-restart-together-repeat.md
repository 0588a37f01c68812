# Unlocked encoders repeated pictures after their publishers restarted together

**Found by** the independent recorded check.

**How it showed.** Up to 1.2 s came twice if the main source died after its first group.

**Cause.** Until a partner was on the air, a source said that it shared its clock.

**Fix.** A source's mark says what it has found, and relays remember that with its timeline. A publisher that starts goes by that memory until it can see for itself.

**Tried.** Saying "own clock" until a partner is heard was reasoned through. It would make an aligned pair skip in its first groups.

**Tests.** `TestUnlockedEncodersWhosePublishersRestartTogetherRepeatNothing`, seeded, in `test/feeds`.

**What is left.** A pair's very first start, or one after ten minutes off the air, has no memory to go by.
