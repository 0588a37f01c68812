# A viewer of several tracks takes a move for a jam, and is late for the next

**Found by** a tester who read the fix for [a channel that was too big for the line](next-channel-is-slow-after-one-too-big-for-the-line.md). No release had it.

**How it showed.** In virtual time, a viewer of three or more tracks on a wide line lost more groups than before that fix in about a third of runs with three faults. One of eight tracks lost 75 groups, where it had lost 24. On real relays, a viewer of four channels moved only one track during its relay's 4 s pause. That run has no log of the policy, but its timing fits.

**Cause.** Each track has a contest when it moves, and those of all tracks were added up. In a jam, each request also made every other track wait again.

**Fix.** Only the contests of one search count, and a group ends a search. Each track waits from its own last request. In 2,000 such runs no viewer then loses more than with no rule for jams. Ending a jam at the first group of any track, or when the line goes quiet, brought back waits of 17 to 22 s after a change of channel.

**Test.** `TestAViewerOfManyTracksTakesNoMoveForAJam` and `TestAllTracksLeaveASilentRelayTogetherAfterAJam`, in `internal/policy/move`. The browser library answers their traces too.

**Cost.** On a jammed line each track may ask for a copy every 8 s, where only one could.
