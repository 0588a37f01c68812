# Viewers stay on a costlier source that has another clock

**Found by** two trials from the manual alone.

**How it showed.** Colour bars from their own ffmpeg stood by at `--cost 1000`. Once they were on the air, viewers were still on them 45 s after the programme had returned.

**Causes.** No failback left a healthy source for another feed, since that skips pictures. Without that rule, a programme whose keyframes came over 0.6 s after the bars' still failed each trial.

**Fix.** The rule now holds only where no operator has ranked the two, by a take, `prefer` or the sources' own costs. A trial and a take allow for the other feed's boundaries.
Deleting the rule was simpler. But two like encoders would then lose pictures at each failback, for a cheaper path. Two receivers of one feed that are a number apart also stay where they are, since one of them is about to give way: moving lost a group in `TestNoPictureComesTwiceFromAStandbyWithHigherNumbers`.

**Two more causes** showed only on real processes.

- Two ffmpegs that start 0.6 to 1.5 s apart get the same shift, so edges took the later for a late copy of the other. Five relays stayed off a taken source for all 26 s of a run. The publishers knew better, and reports now carry their word (`FeedTime.OwnClock`). Numbers of such sources may be 1.75 groups apart, up from 1.25: after a short outage, 2 of 150 random runs had passed the old limit.
- ffmpeg packs about 0.3 s of sound together, so its groups end up to that much later than usual. That restarted the hold and the trial, and three of six runs on a busy machine had not failed back after 25 s. A source may now be late by one of its usual batches, if those are under a quarter of a group.

**Cost.** That failback skips pictures, and players wait as long as the new source's keyframes are later.

**Tests.** `test/feeds/bars_test.go`, and `TestViewersFailBackToASourceWhoseBatchesDriftThroughItsGroups` in `internal/core`.
