# A joiner waits for a count that sends no frame

**Found by** a sweep of the simulator, seed 2100028878 with `-sources mixed`.

**How it showed.** The sources of a pair had different counts, and the link between their relays carried a twentieth of the channel. A joiner's first group came after 3.04 s, though its own relay had a source.

**Cause.** The other relay's viewers had gone over to the count there, so the joiner's own source was marked as stray, and it asked for the other. No frame came. A route that stalls is given up after 0.7 s,
but only once it has sent a frame. This one was kept until its last report was 3 s old.

**Fix.** `noteTooOld` in `splice/count.go` also gives up a steady route that has sent no frame for a group's time, and at least 2.15 s, since it was asked. That applies only before a track's first group, and only if another route keeps up.

**Test.** The simulator's `joiners-count-sends-no-frame`. With `-near`, 445 of 600 seeds failed, and none does now.

**Cost.** The joiner settles for the stray count up to 0.8 s sooner.
