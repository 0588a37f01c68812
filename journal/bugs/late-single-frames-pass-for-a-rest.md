# A late source of single frames passes for one that has rested

**How it showed.** In the simulator, with mixed seed 750006480. The last source of a pair sent video of one frame a group, without timestamps, and fell 4.3 s behind. A viewer who then joined at another edge got groups over 4.5 s old.
So did the viewers of a lone source.

**Found by** a sweep of fresh seeds.

**Cause.** Such frames that paused and went on at their usual pace were taken to have rested (`guess/slowing.go`).

**What no relay can tell.** Take a lite-04 source that sends frame *n* at second *n* up to 40, and at second *n* + 6 from then on. In one history it had nothing to send for 6 s, and frame 41 is new.
In the other it fell 6 s behind, and frame 41 is 6 s old. The bytes, numbers and times are the same, and a joiner's edge has no other clock. The first needs the frames delivered, and the second needs them dropped.

**Fix.** The track's name decides. Video that has kept time [doesn't rest](../../docs/timing.md), so a track whose name begins with `video` owes the pause until a backlog pays it or it has kept pace for 20 s.
Any other track may be captions, sound or thumbnails, whose pauses are ordinary and whose frames must not be lost (`mayRest` in `guess/events.go`).

**Tests.** `TestAJoinerGetsNoOldGroupFromALateSourceOfSingleFrames` and `TestALateLoneSourceOfSingleFramesIsNotTakenToHaveRested` in the simulator, and `TestVideoOfSingleFramesThatFallsBehindIsLateUntilItHasKeptPace` in `internal/core`.

**Cost.** Such video that really rests for longer than the budget allows, with numbers that stand still, is `unavailable` for 20 s. The last release served it. It loses nothing if its numbers go on with the clock, or under another name.
A track of another name that falls behind is still served late, and so is video in its first 2 to 6 s at an ingress. Declaring `period` cures both.

**Tried.** Taking any track's pause for lateness if the source has had a partner [darkened a sound pair](pair-of-single-frames-goes-dark-after-a-rest.md) after each rest.
Holding video to the debt that sound runs up (`guess/debt.go`) darkened healthy sources, as its mean step is too short after a few hiccups.
