# Single frames without timestamps that lower their rate go dark (open)

**Found by** a tester of the fixes for undeclared sources, who ran `@moq/net` sources beside the last release. That served them all.

**How it showed.** A lite-04 track with a group for each frame went from 25 frames a second to 10, or from 10 to an uneven rate of about 4. With no fault, viewers got nothing from about 6 s later. That lasts until 40 s after the change.
It happens under any name, sound included, unless the source also has video in longer groups. A track named `video…` also goes dark once brief pauses have added up to its budget: four of 0.8 s did it.

**Cause.** The fixes for [slow sources](late-source-without-timestamps-is-served-over-the-budget.md) and [late ones](late-single-frames-pass-for-a-rest.md), in `guess/slowing.go`.

**What no relay can tell.** Frame *n* comes at 40*n* ms, and from some point on 100 ms after the last. In one history the source has lowered its rate, and each frame is new. In the other it makes them too slowly, and each is 60 ms older than the last.
Numbers and times are the same, and the payloads are opaque. An old group counts for worse than a signal, so it is taken to be late.

**Test.** `TestSingleFramesThatLowerTheirRateAreDelivered` is marked as expected to fail. `TestSingleFramesThatSlowSoonAfterTheyAreAskedForAreNotServedStale` is the other history.

Such a source loses nothing on lite-05, where its frames have timestamps. Nor does video on lite-04 [whose payloads begin with one](browser-screen-is-dark-after-a-still.md).

**Since each track has [one clock](../one-clock.md).** With media time, what is marked above passes in `TestWithMediaTime`. It stays open only for a track with no clock, which a secured mesh refuses.
