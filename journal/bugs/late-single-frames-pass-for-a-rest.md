# A late source of single frames passes for one that has rested (open)

**How it shows.** In the simulator, with mixed seed 750006480. The last source sends one frame a group, without timestamps, and falls 4.3 s behind. A viewer who then joins at another edge gets groups over 4.5 s old.

**Found by** a sweep of fresh seeds.

**Cause.** Such frames that pause and go on at their usual pace are taken to have rested (`guess/slowing.go`). The joiner's edge has no other clock.

**Test.** `TestAJoinerGetsNoOldGroupFromALateSourceOfSingleFrames` in the simulator, expected to fail.

**Tried.** Nothing yet.
