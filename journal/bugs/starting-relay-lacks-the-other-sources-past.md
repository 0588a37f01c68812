# A relay that starts serving a channel lacks recent groups that only the other source has

**Found by** [an independent check](../independent-check.md). It is fixed for HLS, and open for a moq-lite viewer with a long budget.

**How it shows.** The main source restarted 6 s ago. A viewer with a budget of 16 s, as HLS is, starts after that hole, with four groups where the standby has eight. After an ingress restarted, a relay listed one to five segments where another listed six, and gave 404 for the rest.

**Tried.** Fetching both sources' past until the track has started. Both came, and the viewer still got four: `startOn` begins after a hole in a cache, and `passedOver` starts nobody on another source's earlier group.
A fix needs an exception to each, and would double what every such start takes of the links. It was not kept.

**Fix.** The splicer is left alone. If a track's first group leaves HLS's 16 s unfilled, its tap watches the next source alone, as a preview does, for up to 0.6 s. It takes the groups that lead up to its own in the same format, language, count and time (`hls/otherpast.go`). A slate is given no such past.
The first version compared only timestamps, and the recorded check soon showed 0.9 s of pictures twice between unlocked encoders. It now asks `Stretch.Repeats`, as the splicer does, so such a pair keeps its short playlist.

**Cost.** Such a start takes the track's past over the links once more, and waits a round trip for it. A player that is behind may get seconds from a source that a take had passed over.

**Tests.** `TestARelayThatStartsServingHLSHasThePastThatOnlyTheOtherSourceHas` in `test/feeds`, and `TestAnotherSourcesPastIsTakenOnlyAsFarAsItFits`. For moq-lite, `TestAViewerWithALongBudgetGetsRecentGroupsThatOnlyTheStandbyHas` is marked as expected to fail.
