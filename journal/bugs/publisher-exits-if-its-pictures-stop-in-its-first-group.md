# A publisher exited if its pictures stopped in its first group

**Found by** the recorded check.

**How it showed.** The pictures stopped for 9 s while the sound went on. The publisher exited, and blamed the keyframe interval or the sound.

**Cause.** Until two keyframes have shown the grid, all tracks are held. Both limits on that wait counted the sound's time.

**Fix.** Neither ends a publisher while its pictures have stopped.

**Test.** `TestAPublisherWhosePicturesStopInItsFirstGroupWaitsForThem`, seeded, in `test/feeds`.

**What is left.** The sound is not published until the pictures are back.
