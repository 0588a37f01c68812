# A late source of single frames passes for one that has rested (open)

**How it shows.** In the simulator, with mixed seed 750006480. The last source of a pair sends one frame a group, without timestamps, and falls 4.3 s behind. A viewer who then joins at another edge gets groups over 4.5 s old.
So do the viewers of a lone source.

**Found by** a sweep of fresh seeds.

**Cause.** Such frames that pause and go on at their usual pace are taken to have rested (`guess/slowing.go`). The source sends the same bytes at the same times whether it rested or fell behind,
and the joiner's edge has no other clock. A source that never rests can declare its `period`.

**Tests.** `TestAJoinerGetsNoOldGroupFromALateSourceOfSingleFrames` and `TestALateLoneSourceOfSingleFramesIsNotTakenToHaveRested` in the simulator, expected to fail.

**Tried.** Taking the pause for lateness if the source has had a partner. That [darkened a sound pair](pair-of-single-frames-goes-dark-after-a-rest.md) after each rest, and was undone.
