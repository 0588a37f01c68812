# A short second group of a source without timestamps passes, though the standby has all of it

**Found by** a tester who read the fix for short groups, and ran its first reproduction with other phases.

**How it showed.** A lite-04 pair was first asked in mid-group. The main source finished the next group after 13 frames of 50, and viewers got those.

**Cause.** The edge went by the standby's period to tell when that began the group. Without timestamps, a group that was joined shows none.

**Fix.** It is then taken to have begun the group when it ended the last. A copy is no longer short once the other has come and has no more frames, which had changed the source for nothing.

**Tests.** `TestAShortGroupAfterOneThatWasJoinedIsTakenFromTheStandby` in `internal/core`, and the simulator's `equal-copy-is-not-short`.

**Cost.** Such a pair's second group waits for the later source too.
