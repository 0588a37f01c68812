# Go viewers get cues in the wrong timescale

**Found by** the scripts of an independent test of ingest, run again. It was never released.

**How it showed.** A Go viewer that subscribed to cues before the first had come read a splice at 5,012 s as 451 s.

**Cause.** The relay [makes up a timescale](browser-cannot-subscribe-to-a-track-with-no-timescale.md) for such a track, and converted only the subscriptions that came after that answer. The Go library subscribes without waiting for it.

**Fix.** The answer holds for the whole session, and for subscriptions that are open. For cues it is 90 kHz, which `hitless publish` uses.

**Test.** `TestASubscriptionThatCameBeforeItsQuestionHasTheTimescaleTold` in `internal/session`.

**Cost.** Such a viewer's frames are converted until its session ends.
