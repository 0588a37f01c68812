# A keyframe that is 15 ms early costs groups

**Found by** a tester with real encoders and players.

**How it showed.** A phone-like feed had keyframes within 25 ms of each boundary. 3 of 14 groups of picture were lost, and 3 of sound with them.

**Cause.** A keyframe more than 15 ms early was taken for a scene cut. The search that follows a missed boundary then held every track for two more keyframes, by when the sound was stale.

**Fix.** On a track whose pictures are unevenly stamped, a keyframe may be 40 ms early, both in mid-run and when a receiver starts, so that a pair agrees. The search
ends at its first keyframe if that is on the old grid. All 14 groups then arrive. In mid-run, a keyframe may be up to 80 ms early if the one before was in time.
At the second such keyframe in a row, the receiver takes up the numbers of one that started there. Before, each of them cost a group.

**Test.** `TestKeyframesThatJitterCostNoGroupAndKeepAPairTogether`, `TestKeyframesThatJitterAboutTheEarliestTimeCostNoGroup`, `TestKeyframesThatJitterAtAnyPhaseCostOneGroupAtMost`,
`TestNoRenditionJoinsTwoGroupsWhenTheNumbersAreLowered` and `TestALostKeyframeDoesNotMakeTheSoundLate` in `internal/clients/grouping`.

**Cost.** An unevenly stamped feed whose keyframes all lie 15 to 40 ms before a multiple of `--group` is numbered one higher than by the last release.
The change of numbers costs one group, once, and until then two receivers may be one number apart.

**No rule on timestamps can save that group.** A receiver that starts must number its first keyframe by that keyframe's time, so there are two phases, as close as one likes, that get numbers one apart.
Let a feed keep to the later phase and then to the earlier. A receiver that starts in the second part has the lower numbers. One that has run throughout must then either disagree with it for good, or give two groups the same number and publish only one.

**What failed.** Accepting an early keyframe that comes after as many frames as the last. It cannot tell in the first group, and a receiver that starts at such a keyframe would number it one lower than its partner. Taking every keyframe up to 80 ms early in mid-run lost no group, but kept a pair apart for good.
