# Sound with no period stops with no signal (open)

**Found by** a review of the promises.

**How it shows.** Sound that declares no period stops while its picture flows. Its viewers get neither a group nor `unavailable`.

**Cause.** It is taken to rest.

**Tried.** Giving steady sound the signal that steady video gets passed the test. It failed `TestOnlyVideoThatFallsSilentIsUnavailable`, whose sound pauses on purpose. A source that mutes and one whose sound has hung send the same frames at the same times, and a false `unavailable` ends a stock viewer's subscription. Only a period, or `rests`, tells them apart.

**Test.** `TestSoundWithNoPeriodThatStopsBesideItsPictureGetsASignal` in `internal/core` is marked as expected to fail.
