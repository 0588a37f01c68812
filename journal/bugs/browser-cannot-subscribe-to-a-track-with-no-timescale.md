# A browser is told `unavailable` of idle cues, and never hears of an end that it missed

**Found by** an independent, recorded check.

**How it showed.** A browser that watched cues or captions of a healthy channel got `unavailable` after 9 s, until the first event. One whose line was out while the channel ended got `unavailable` for good. Go viewers had neither.

**Cause.** @moq/net subscribes only once it has the track's timescale. The relay had none, and refused the question. Only a subscription can rest, or show that its viewer had been watching.

**Fix.** The relay then answers with a timescale of its own: for a track that rests, after 3 s for any other of a live channel, and once for a library if the channel has ended. If groups come, it converts that viewer's copies.
At first that made a missing track's `unavailable` take 9 s in place of 6, since the track began anew at the subscription. It is now held in between.

**Tests.** `TestATrackThatHasHadNoEventIsDescribedAndItsFirstHasThatTimescale` and `TestALibraryMaySubscribeOnceToHearOfAnOldEnd`.

**Cost.** A copy of each frame for such a viewer. That is video only if it asked within 3 s of a programme's start, or the track was slow to start.

**Not built.** Fixing the whole track's timescale would change every other viewer's timestamps. Leaving the question open fails too, as stock clients give up after 10 s.
