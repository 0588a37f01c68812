# A streaming stock viewer loses a track's first group

**Found by** an independent recorded check.

**How it showed.** A source with groups of 2 s connects. Before its first group begins, a stock viewer subscribes with `delivery=stream` and a max latency of 1 s.
It gets 24 frames of that group, and a reset with `stale`. It plays from the next. moq-lite.md says that such a value is raised to at least 4 s. With a max latency of 0 the group comes whole.

**Cause.** `widenBudget` (`session/send`) does nothing until the edge has a whole group of the track, even if the period is declared. The open group is sent under the budget as it was asked, and is given up when that runs out.

**Fix.** The budget is raised as the open group outgrows it, and again if the groups then prove too long for that.

**Test.** `TestAStreamingStockViewersBudgetIsRaisedForATracksFirstGroup`, in `internal/session/send`.

**Cost.** None that is known.
