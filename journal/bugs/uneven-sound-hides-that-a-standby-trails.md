# Uneven frames of sound without timestamps hide that a standby trails (open)

**Found by** the check of the promises from outside, once, in `TestPromises/lagging-standby-takes-over`, where sound came 4.32 s old. A tester brought it back on real processes, and in virtual time.

**How it shows.** Two lite-04 sources have a group for each frame of sound. The standby trails by 0.2 to 0.45 s, falls 0.5 s further behind, and takes over.
Its sound was then dated 0.2 to 0.6 s too young, and by the last release 0.7 to 1.1 s. A viewer gets it over the budget only if it reads that late, or has a very short budget.

**Cause.** Frames that arrive unevenly, as from a busy sender, give no steady period, and the edge needs one to date a source's frames by the other's. With even frames the ages are right.

**Test.** `TestSoundOfAStandbyThatFallsALittleBehindKeepsItsAge` in `internal/core`. Its case of frames that come in lots is marked as expected to fail.

**Not reached.** A fix would compare the sources by their mean period, which must not darken sound that has been muted.

**Since each track has [one clock](../one-clock.md).** With media time, what is marked above passes in `TestWithMediaTime`. It stays open only for a track with no clock, which a secured mesh refuses.

**Tried.** No [removal of one branch](../unavoidable-breaches.md#removing-a-guess) of the guess mends what is open without breaking another test.
