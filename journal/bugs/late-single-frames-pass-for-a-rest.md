# A late source of single frames passes for one that has rested (partly open)

**How it showed.** In the simulator, with mixed seed 750006480. The last source of a pair sends one frame a group, without timestamps, and falls 4.3 s behind. A viewer who then joined at another edge got groups over 4.5 s old.

**Found by** a sweep of fresh seeds.

**Cause.** Such frames that pause and go on at their usual pace were taken to have rested (`guess/slowing.go`). The joiner's edge has no other clock.

**Fix.** Sources that share their numbers count by the clock. Once an edge has told an ingress that its source has a partner, a pause that the numbers don't show is lateness.

**Test.** The simulator's `late-single-frames-of-a-pair-are-no-rest`.

**Cost.** A pair of such sources that both rest, with numbers that stand still, counts as late for at least 20 s afterwards.

**Still open.** A source that never had a partner sends the same bytes at the same times whether it rested or fell behind. To call that late would cost a camera that rests 20 s of pictures each time.
Declare its `period`. `TestALateLoneSourceOfSingleFramesIsNotTakenToHaveRested` in the simulator is marked as expected to fail.
