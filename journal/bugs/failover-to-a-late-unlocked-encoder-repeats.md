# A failover to an unlocked encoder that had fallen behind repeated pictures

**Found by** an independent test of feeds.

**How it showed.** The standby's line had been 1.5 or 3 s slower for over 20 s. When the main source died, viewers got up to 0.9 s twice.

**Cause.** Between unlocked encoders only the groups' dates show what overlaps. A source that is late for good is called live again, and its dates then leave that lateness out.

**Fix.** Each group states what its source has been forgiven, in the box that says how it joins on. Edges and both libraries allow for that.

**Tried, by reasoning.** An ingress's own figure for how far dates have slipped also counts each move after a partner's clock, and would add a skip for each.

**Test.** `TestAFailoverToAnEncoderThatHasFallenBehindRepeatsNothing`, seeded, in `test/feeds`.

**Cost.** Such a failover resumes later by that lateness. `Track.Forgiven` is new in the Go library.

**A regression.** Each source first stated all that it had ever been forgiven. A partner that started later stated nothing, so a failover from it was dark for the other's old lateness: 10 s after a stall of 8. A source now states only what has come since the two met. The test is `TestLatenessFromBeforeAPartnerStartedMakesNoFailoverDark`.

**What is left.** If one alone is late and then either restarts, nothing shows that lateness, and a failover can repeat it, as before.
