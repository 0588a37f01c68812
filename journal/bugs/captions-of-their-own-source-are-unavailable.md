# Captions from a source of their own are `unavailable` at each rest

**Found by** an independent test of the clients.

**How it showed.** With no line-up, one source had the video, and another only captions. After 6 s without one, the captions were `unavailable`.

**Cause.** A track of events could rest only while its own source's media flowed.

**Fix.** A connected source that has no media goes by the channel's, where that is watched at the edge. Elsewhere it goes by another source's beat. The signal remains if nothing says that the track is of events, as when the video comes from a stock source with no catalog: letting every such source rest changed nothing there.

**Test.** `TestEventsFromASourceOfTheirOwnMayRestBesideWatchedVideo` and `TestEventsFromASourceOfTheirOwnMayRestBesideALibrarysUnwatchedVideo` in `internal/core`. `TestEventsFromASourceOfTheirOwnMayRest`, with such a stock source, is marked as expected to fail.

**Cost.** Such a source that hangs while it stays connected raises no signal.
