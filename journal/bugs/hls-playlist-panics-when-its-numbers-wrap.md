# An HLS playlist panics once its numbers wrap

**Found by** a second review of the transports and HLS.

**How it showed.** After several leaps and restarts of a source's numbers, a track's playlist panicked, in 1 of 998 random runs. Before that, its segments had numbers that no URL may have.

**Cause.** A relay counts on across a restart, and then added the next leap on top. The media sequence passed 2^63, and then 2^64.

**Fix.** A leap beyond 2^62 is not followed. The segment takes the next number, as after a long group.

**Test.** `TestLeapsAndRestartsDoNotWrapTheMediaSequence` in `internal/session/hls`.

**Cost.** None.
