# After one track drops out, a stock player never gets it back

**Found by** a tester of the clients, with `<moq-watch>`.

**How it showed.** A feed lacked its sound for 10 s while the picture went on. The player was told `unavailable` for the sound, and stayed mute when it was back.
Likewise, one that was opened over 6 s before a waiting receiver's feed began was told `unavailable` for the catalog, and never played.

**Cause.** A stock player subscribes again only when the channel is announced anew. An edge did that only after an outage of all the tracks that were watched there.

**Fix.** The core says when an unavailable track brings groups again (`Directory.Resumed`). The channel is then withdrawn and announced to each stock viewer who was told of that outage, and has not asked again by itself.
Nobody else hears of it. A track that has brought nothing yet is kept watched for such a viewer, for as long as it listens and the channel is announced (`viewer/lack.go`).
The real player then had its sound back with the first group, and the one that was opened early played when the feed began.

**Tests.** `TestTheReturnOfOneTrackIsReportedWhileAnotherPlays` in `internal/core`, and `TestOnlyAStockViewerWhoLostATrackIsInvitedBackToIt` and `TestATrackThatHasYetToBeginIsWatchedForAStockViewerWhoWaits` in `internal/session/viewer`.

**Cost.** That player starts its other track again too, which cost it a second of pictures. A source is asked each second for a track that it lacks, while a stock viewer waits for that. As after any outage, an edge watches a track that has stopped, and has no viewers, for only 5 minutes.
