# Muting a publisher's page tells viewers `ended`

**Found by** a tester of the clients, with `<moq-publish>`.

**How it showed.** The page was muted, or its camera turned off, for 40 s. It stayed connected, and its other track flowed. Viewers of that track were told `ended`, which stops a browser's watch for good.
When the camera was back, the first group took 14 s, and a joiner was told `ended` meanwhile.

**Cause.** The page finishes the subscription to a track that leaves its catalog, and edges took every finished track for a finished source.
When the track returns, the page finishes the request that has waited. The ingress took that for another end, and doubled its rest.

**Fix.** The ingress says when a source has finished only one track (`ingress/finished.go`): it has another that has had groups and is not finished.
It does so by the report's `silent` flag, which had no meaning for media. Edges then fail over as before, but say `unavailable` until the source finishes the rest or exits cleanly.
After the first rest, a change of catalog has a finished track asked for within 1 s.

With the real page the signal is now `unavailable`, the camera's return shows after 3 s, and a joiner plays at once. The page counts from 0 again, so those who stayed are told `renumbered`.

The track's count ends all the same (`muted` in `splice/condition.go`). At first edges kept it, which a tester who read this fix found: a page that counted from 0 after a mute of 2 s was taken for late,
and its viewers were `unavailable` for 13 s more than when they were told `ended`. They now play 1 s after the relay has asked again.

**Tests.** `TestATrackThatIsFinishedAloneDoesNotEndTheChannel`, `TestATrackThatWasFinishedAloneMayCountAfresh` and `TestAFinishedTrackIsAskedForSoonAfterTheCatalogChanges` in `internal/core`.

**Cost.** At a clean exit, every track's `ended` waits for the last track's finish. A track that is finished for good while its source goes on is `unavailable`. Every relay on the path needs the new version.

**Can't be mended.** A page that turns off its last track finishes its catalog and announces the channel ended, exactly as at a clean exit. Viewers are told `ended`.
Counting a change of catalog beside the finish as a sign that the source goes on made no difference to the real page, and was not kept.

**Not tried.** Reporting such a track as away. Each ordinary exit would then have been logged as `source_lost`, on the track that finished first.
