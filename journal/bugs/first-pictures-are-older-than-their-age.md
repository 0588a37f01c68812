# The age of a track's first single pictures leaves out the time that they cover

**Found by** a tester who read the fix for the time that a first frame covers, in the simulator.

**How it showed.** An undeclared source sent a picture a second. A viewer who joined 3 s after its first got one that was 4.7 s old.

**Cause.** A single frame was taken to cover its period only once four of them had shown the track to be steady, since captions cover no time.

**Fix.** Video does so as soon as it has a period.

**Test.** `TestTheFirstSinglePicturesAreAsOldAsTheTimeThatTheyCover` in `internal/core`.

**Cost.** None.
