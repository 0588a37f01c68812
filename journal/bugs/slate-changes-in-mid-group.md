# Every change to or from the slate cut a group

**Found by** a review of the design, and the recorded check: 13 of 13 returns, takes and releases (P5).

**Cause.** The filler showed one input's frames early, and chose between the two only when a group was whole.

**Fix.** Whoever has begun a number ranks first for it, on all the channel's tracks. The slate begins none while a source's frames are coming, or one has just connected. While one is connected and silent, it waits for the first 0.7 s of each group. A group that it has begun goes on as soon as it is whole, where it used to wait 0.7 s.

**Tried.** Without the rule for a source that has just connected, viewers had two more groups of the slate, since a publisher holds its first group until the next keyframe.
Without the wait of 0.7 s, a source that resumed at a boundary lost that group to the slate, in 9 of 600 seeds of `bench/sim -slate`.
A slate's splicer that starts could show a group and then deliver the one before, which cut it. It now keeps to the one that viewers need.

**Cost.** A source that returns can be on the air a group later. A take lets the open group of the programme finish. Viewers of early frames get the slate's groups whole, and late, for up to 5 s after a source connects.

**Tests.** `TestATakeOfTheSlateAndItsEndComeBetweenGroups` and `TestASourceReturnsFromTheSlateBetweenGroups` in `test/feeds`, and the sweeps in `internal/core/slate`.

**Sweeps.** The simulator's judge counts any group of the slate's as lost if a source had it. So 18 of 1,500 seeds of `bench/sim -slate` now report P2 or P4, against none of 300 before. In the four that were traced, a source's first frames came over 0.7 s into a group, and the slate finished that one.

**A returning source of batches.** Its frames seemed to have stopped between two batches, since its gaps were not yet known, so the slate began the same group and kept it. Such a source now counts as sending while its reports keep up. In 700 seeds of `-slate`, with and without `-stretched`, those in which a source was back a group late fell from 14 to 8. Test: `TestASourceOfBatchesThatReturnsDoesNotLoseItsFirstGroupToTheSlate` in `internal/check/sim`.
