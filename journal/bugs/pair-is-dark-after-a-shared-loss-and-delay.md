# A pair is dark after its feed loses a little and is then late

**Found by** an independent test of the fixes. The last release has it too.

**How it showed.** The feed that both receivers share lost 0.4 s, and was then 2.5 s later. Viewers lost 24 s. With one receiver they lose one group.

**Cause.** Beside a live partner, a receiver [blames its own line](congested-receiver-passes-for-a-restart.md) unless the feed returns with a keyframe. Both do, so both are late until they are forgiven.

**Fix.** A receiver whose line was held up keeps its timestamps, and forgives the delay at once (`Track.Delay`). It needs no word from its partner: edges date a group by the earlier source, so one such receiver is late, and two are live. A lone receiver does the same.

**Test.** `TestAPairGoesOnWhenItsFeedLosesALittleAndIsThenLate` and `TestALateSurvivorOfCongestionRepeatsNothing` in `test/feeds`. The second shows another side of it: a receiver whose partner had just died shifted its times, and showed a group twice.

**Cost.** One more method in the Go library. A receiver that alone has become late no longer shows as stalled at its ingress.

**Tried.** Shifting the timestamps whatever the partner does cured this. But where only one line had become 5 s slower, a failover then showed 4 s twice, in 6 stories of 6.
Having each receiver give up its rank, and shift once it hears that its partner has too, lost 6 s in one run and 24 s in another: that word comes every 2 s, and not at all from a source that has stalled.
