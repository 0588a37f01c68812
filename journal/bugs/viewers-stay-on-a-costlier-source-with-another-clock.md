# Viewers stay on a costlier source that has another clock

**Found by** two trials from the manual alone.

**How it showed.** Colour bars from their own ffmpeg stood by at `--cost 1000`. Once they were on the air, viewers were still on them 45 s after the programme had returned.

**Causes.** No failback left a healthy source for another feed, since that skips pictures. Without that rule, a programme whose keyframes came over 0.6 s after the bars' still failed each trial.

**Fix.** The rule now holds only where no operator has ranked the two, by a take, `prefer` or the sources' own costs. A trial and a take allow for the other feed's boundaries.
Deleting the rule was simpler. But two like encoders would then lose pictures at each failback, for a cheaper path. Two receivers of one feed that are a number apart also stay where they are, since one of them is about to give way: moving lost a group in `TestNoPictureComesTwiceFromAStandbyWithHigherNumbers`.

**Cost.** That failback skips pictures, and players wait as long as the new source's keyframes are later.

**Tests.** `test/feeds/bars_test.go`.
