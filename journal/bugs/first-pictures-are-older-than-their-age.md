# The age of a track's first single pictures leaves out the time that they cover

**Found by** a tester who read the fix for the time that a first frame covers, in the simulator.

**How it showed.** An undeclared source sent a picture a second. A viewer who joined 3 s after its first got one that was 4.7 s old.

**Cause.** A single frame was taken to cover its period only once four of them had shown the track to be steady, since captions cover no time.

**Fix.** Video and sound do so as soon as they have a period. Sound was left out at first, and a sweep found one of its frames of 1 s that was 4.03 s old.

**Test.** `TestTheFirstSinglePicturesAreAsOldAsTheTimeThatTheyCover` in `internal/core`, and the simulator's `first-frames-of-sound-cover-their-period`.

**Cost.** None.
