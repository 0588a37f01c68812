# A relay that starts serving a channel lacks recent groups that only the other source has (open)

**Found by** [an independent check](../independent-check.md).

**How it shows.** The main source restarted 6 s ago. A viewer with a budget of 16 s, as HLS is, starts after that hole, with four groups where the standby has eight. It skips nothing, and the playlist is only short.

**Tried.** Fetching both sources' past until the track has started. Both came, and the viewer still got four: `startOn` begins after a hole in a cache, and `passedOver` starts nobody on another source's earlier group.
A fix needs an exception to each, and would double what every such start takes of the links. It was not kept.

**Test.** `TestAViewerWithALongBudgetGetsRecentGroupsThatOnlyTheStandbyHas` is marked as expected to fail.
