# Captions from a source of their own are `unavailable` at each rest

**Found by** an independent test of the clients.

**How it showed.** With no line-up, one source had the video, and another only captions. After 6 s without one, the captions were `unavailable`.

**Cause.** A track of events could rest only while its own source's media flowed.

**Fix.** A connected source that has no media goes by the channel's, where that is watched at the edge. Elsewhere the edge can't see that it flows, and still gives the signal.

**Test.** `TestEventsFromASourceOfTheirOwnMayRestBesideWatchedVideo` in `internal/core`. `TestEventsFromASourceOfTheirOwnMayRest`, with unwatched video, is marked as expected to fail.

**Cost.** Such a source that hangs while it stays connected raises no signal.
