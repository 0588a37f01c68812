# A pair is dark after its feed loses a little and is then late

**Found by** an independent test of the fixes. The last release has it too.

**How it showed.** The feed that both receivers share lost 0.4 s, and was then 2.5 s later. Viewers lost 24 s. With one receiver they lose one group.

**Cause.** Beside a live partner, a receiver [blames its own line](congested-receiver-passes-for-a-restart.md) unless the feed returns with a keyframe. Both do, so both are late until they are forgiven.

**Fix.** None yet.

**Test.** `TestAPairGoesOnWhenItsFeedLosesALittleAndIsThenLate` in `test/feeds` is marked as expected to fail.
