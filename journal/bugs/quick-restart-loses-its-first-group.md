# A restart within one group loses the next group too

**Found by** a test of the fix for [a restart after a pardon](restart-after-a-pardoned-delay-is-dark.md).

**How it shows.** An encoder stopped, and was back on the same port 0.6 to 1.4 s later, before the cut group's time was over. Viewers also lacked its first 2 s, with or without a pardon.

**Likely cause.** Its first keyframe has the cut group's number, which is spent. `skipToBoundary` mends that only where there was no pause. To use it here would put the source up to 1.4 s ahead of a standby with its own encoder, and has not been tried.

**Test.** The restarts of `TestAPardonOutlastsEachKindOfStep` are marked as expected to fail.
