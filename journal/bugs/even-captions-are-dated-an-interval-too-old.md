# Captions that have come evenly are dated an interval too old (partly open)

**Found by** the tester who made the last check of the promises.

**How it showed.** Undeclared captions of one frame came 1.5 s apart, paused for 7 s and went on. From the fifth, `Age` was 2.0 s for captions that were 1 ms old, and a viewer with a budget of 1 s got none.

**Cause.** Four even captions give the track a period, and a single frame is taken to cover its period. The ingress withdrew the period after the pause, but the edge went on with it.

**Fix.** The edge forgets a period and a cover that the ingress has withdrawn (`learnPeriod` in `splice/liveedge.go`). If it has the channel's catalog, an undeclared track that is neither video nor sound by that has no cover at all,
and its single frames are never too long for a budget.

**Tests.** `TestCaptionsThatCameEvenlyAreNotDatedAnIntervalTooOldAfterAPause` and `TestEvenCaptionsThatTheCatalogDoesNotListCoverNoTime` in `internal/core`.

**Cost.** Pictures that a catalog leaves out, on a track whose name doesn't begin with `video`, are dated from when their first frame was due.

**Still open** without a catalog at the edge, until the first pause. Single pictures every 1.5 s, on a track of any name, are sent just like such captions, and each is 1.5 s old when it comes. Freshness wins.
`TestEvenCaptionsCoverNoTimeWithoutACatalog` is marked as expected to fail. The edge could watch the catalog for its own sake, at the cost of a feed for each such channel. That has not been tried.

**The signal.** The pause also gave `unavailable`, because nothing else of the channel was watched at that relay. Such a viewer is owed a group or a signal within 10 s, and gets the signal after 6 s as on any track.
With the video watched there is none, whether that has long groups or single frames.

**Since each track has [one clock](../one-clock.md).** The ingress reads the catalog, and tells edges that the track is of events: `TestEventsCoverNoTimeThoughNobodyWatchesTheCatalog`. `events=` and the line-up say the same. It stays open for a source that says none of these.
