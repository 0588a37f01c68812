# A late source that raises its frame rate looks younger

**Found by** a tester who read the fix for [frame rates](change-of-frame-rate-misdates-groups.md), with 400 random changes of rate and stalls in virtual time.

**How it showed.** A lone source of one picture in 2 s fell 2.8 s behind and stayed there. When it went to 25 pictures a second, its groups were dated 1.96 s too late, and were delivered 4.8 s old.

**Cause.** Its shorter frames came no sooner than the long ones had been due, so its births stayed a long frame after their starts. But the ingress cut the cover down to the new frame at once.

**Fix.** While each group ends as late as those before it, and by over 300 ms, the ingress keeps the longer frame as the limit. That lasts until the source is called live again, or for 20 s.
A source that was not seen to be late is left alone: one that sends each frame as its time begins would look the same, and go dark.

**Test.** `TestALateSourceThatRaisesItsFrameRateIsStillLate` in `internal/core`. `TestAStillScreenThatMovesAgainKeepsItsDates` guards the ordinary case.

**Cost.** Such a source is `unavailable` for up to 20 s, like any other that is so late.

**Limits.** Of the 400 runs, 12 had a group dated over 150 ms too late before the fix, and 5 after it. Four of those had [another cause](source-without-a-cover-is-dated-too-late.md), and [one is open](undeclared-slow-source-is-dated-too-late.md).
