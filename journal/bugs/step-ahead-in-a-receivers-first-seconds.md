# A step ahead in a receiver's first seconds put its sound out for good

**Found by** the recorded check, at seed 5408.

**How it showed.** A receiver started 2.2 s before its feed jumped 20 s ahead. Its sound was then 20 s from its picture. At the next failover, viewers got up to 6 s of sound twice (P1).

**Cause.** A jump of under 30 s is told from a loss by the track's pace, once that has been steady for a second. The sound that waits for the first keyframe comes at once, so its pace counted a second later than the picture's. In that second, only the picture took the step out.

**Fix.** A track's pace counts as soon as the lead track's is steady. That already shows the feed to be no file or opening burst.

**Test.** `TestAStepAheadInAReceiversFirstSecondsIsTakenOut` in `test/feeds`. Four of its 24 cases failed before.

**Cost.** None was seen.
