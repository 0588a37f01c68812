# A joiner waits over 3 s beside a restarted source without timestamps

**Found by** the simulator, in 1 of 8,000 seeds of `-sources mixed`.

**How it showed.** The cheaper source of a pair declared nothing, had no timestamps and sent two frames a group. It restarted, and a viewer joined in its second group. The viewer's first group came after 3.03 s.

**Cause.** The ingress [guessed half the period](source-of-few-frames-that-drops-out-early-is-taken-for-late.md), and so dated that second group a second too early. The edge cut it.

**Fix.** The same as there.

**Test.** `TestAJoinerStartsInTimeBesideARestartedSourceOfFewUnstampedFrames` in the simulator. None of 1,000 nearby scenarios fails, where 654 did.
