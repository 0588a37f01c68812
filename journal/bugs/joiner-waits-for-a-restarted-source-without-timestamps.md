# A joiner waits over 3 s beside a restarted source without timestamps

**Open.** **Found by** the simulator, in 1 of 8,000 seeds of `-sources mixed`.

**How it shows.** The cheaper source of a pair declares nothing, has no timestamps and sends two frames a group. It restarts, and a viewer joins in its second group. The viewer's first group comes after 3.03 s, though the other source is sound.

**Cause.** The ingress has no period yet, and dates that second group a second too early. The edge cuts it, and asks the other source for its copy only 1.3 s later. It then serves the next group.

**Test.** `TestAJoinerStartsInTimeBesideARestartedSourceOfFewUnstampedFrames` in `internal/check/sim` is marked as expected to fail. No fix was tried. Declaring `period` in the source's URL avoids it.
