# MPEG-TS out sends stale pictures after a pause, and stays late

**Found by** an independent test of real feeds.

**How it showed.** After a pause of 8 s it sent 3.8 s of pictures that were 12.7 s old. After one of 2 s its delay stayed 1 to 1.5 s longer.

**Cause.** The multiplex's clock forgot all but 0.5 s of a pause, and nothing dropped what was queued.

**Fix.** The clock leaps by what it can't make up, and its PCR is marked as a discontinuity. What is then too late is left out, and pictures go on at a keyframe. The delay was 4.70 s before two pauses, and 4.72 s after.

**Tried.** Cutting off the picture that had begun, which ffmpeg then showed damaged. Finishing it before the leap, which stated it as fresh. It is finished after the leap, when its time has plainly passed.

**Cost.** A pause of 2 s now costs 1.7 s of pictures, where it cost delay. A group that was being sent is cut short.

**Test.** `TestAnOutputThatIsHeldUpGoesOnWithItsUsualDelay`.
