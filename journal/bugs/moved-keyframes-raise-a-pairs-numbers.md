# Keyframes that move a little raise both sources' numbers, and the next move costs a group

**Found by** the random stories of `test/feeds`.

**How it showed.** After a forced keyframe, both sources logged "leaving out group numbers". At the next one, both lost a whole group more.

**Cause.** Each compared its new boundary with the partner's mark for an old one, and rounded that to a whole group.

**Fix.** A mark from before the grid moved is ignored for as long as a word can be stale. A new grid never gives a later keyframe a number that is spent.

**Test.** `TestKeyframesThatMoveALittleRaiseNoNumbers` in `test/feeds`.
