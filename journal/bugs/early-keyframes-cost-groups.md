# A keyframe that is 15 ms early costs groups

**Found by** a tester with real encoders and players.

**How it showed.** A phone-like feed had keyframes within 25 ms of each boundary. 3 of 14 groups of picture were lost, and 3 of sound with them.

**Cause.** A keyframe more than 15 ms early was taken for a scene cut. The search that follows a missed boundary then held every track for two more keyframes, by when the sound was stale.

**Fix.** On a track whose pictures are unevenly stamped, a keyframe may be 40 ms early, both in mid-run and when a receiver starts, so that a pair agrees. The search
ends at its first keyframe if that is on the old grid. All 14 groups then arrive. A keyframe that is a little earlier still does not count towards the exit for a wrong setting.

**Test.** `TestKeyframesThatJitterCostNoGroupAndKeepAPairTogether` and `TestALostKeyframeDoesNotMakeTheSoundLate` in `internal/clients/grouping`.

**Cost.** An unevenly stamped feed whose keyframes all lie 15 to 40 ms before a multiple of `--group` is numbered one higher than by the last release.

**Still open.** Where keyframes fall either side of 40 ms early, each earlier one costs its group, and two receivers may be one number apart until both have moved to the lower.
`TestKeyframesThatJitterAboutTheEarliestTimeCostNoGroup` is marked as expected to fail. Numbers that depend on timestamps alone must change at some phase. Taking keyframes up to 80 ms early
in mid-run lost no group, but kept such a pair apart for good.

**What failed.** Accepting an early keyframe that comes after as many frames as the last. It cannot tell in the first group, and a receiver that starts at such a keyframe would number it one lower than its partner.
