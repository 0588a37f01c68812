# A restart within one group loses the next group too

**Found by** a test of the fix for [a restart after a pardon](restart-after-a-pardoned-delay-is-dark.md).

**How it showed.** An encoder stopped, and was back on the same port 0.6 to 1.4 s later, before the cut group's time was over. Viewers also lacked its first 2 s, with or without a pardon.

**Cause.** Its first keyframe had the cut group's number, which was spent.

**Fix.** It takes the next free number, and [no timestamp moves](../moved-keyframes.md).

**Test.** The restarts of `TestAPardonOutlastsEachKindOfStep`.
