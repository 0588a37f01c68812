# An only path that is 5% short delivers nothing

**Found by** a review of the breaches that the documents admitted, and of the simulator's failing seeds.

**How it showed.** A link fell to 95% of a channel. Of 54 groups, 20 came with one source and 7 with two. The channel was then `unavailable` for good, with the link full.

**Cause.** A link dropped only frames that were stale already. So its queue grew until every group began with too little time left, and lost its last frames. The edge
fetched a shed group again, and hedged over the same link. The judge owed nothing there.

**Fix.** The link's receiver knows the backlog's rate and the groups' size, and has the sender leave out whole groups that would be late (`feed/backlog.go`).
The report says so, and the edge neither fetches them again nor hedges across that link. From 75% of a copy on, the judge owes most of the groups that fit.

**Tests.** `TestALinkThatIsTooNarrowCarriesTheGroupsThatFit` in the simulator; `TestALinkThatDipsShedsNothing` guards the other way. The judge's planted breaches have such a link.

**Cost.** Mesh protocol 4. A link that recovers just after a backlog of 4 s may have left out a group that would have been in time.

**Tried.** Shedding at the sender, by its own queue, lost groups in dips that they would have outlasted, and the edge took a shed group for a silent source.
