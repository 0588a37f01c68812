# One stopped track hides a live channel for five minutes

**Found by** a review of the core, before the fixes began.

**How it showed.** An edge's only viewer had a track that the source stopped sending. The edge withdrew the whole channel, so stock players waited and HLS answered 503, though the video was live.

**Cause.** "Every watched track has stopped" was taken for "the channel has stopped".

**Fix.** From 5 s after that, the edge reads the sources' health once a second. If other tracks flow and the stopped ones don't, it announces the channel again.
When a stopped track returns it withdraws the channel for 500 ms, since stock players subscribe again only on an announcement.

**Test.** `TestAStoppedTrackDoesNotHideALiveChannel` in `internal/core`.

**Cost.** None. The channel is still withdrawn for those 5 s, which health needs to show a stall. Health covers only tracks that a source declares or lists in its catalog.
