# The last groups before `Close` are lost, and it returns nil

**Found by** a tester who read the fix for [groups that a track's last one overtakes](first-groups-of-a-new-track-are-never-sent.md).

**How it showed.** Go sources wrote eight captions and closed at once, 2 s after they had started. On a busy relay, 5 viewers of 200 missed some or all of them before `ended`.
Where these were the track's only groups, about half the viewers at a second relay got none.

**Cause.** The publisher hung up at the first tick of its probes after the relay had answered its farewell. That was meant as 200 ms of grace, but could be none.
The hang-up ends the relay's wait for streams that it has not read yet, and withdraws the source before an edge has asked for its first group.

**Fix.** The 200 ms are counted from the answer. None of 1,800 viewers then missed a group, at the same relay, at a second one, or at one that was 150 ms away there and back.

A source that connected, wrote its only group and closed at once was still gone within half a second, if a viewer near it had it asked. An edge that finds a track finished takes none of its groups, so 3 viewers of 400 got only `ended`
behind 300 ms there and back. The library now keeps a track that has sent groups open until its connection is 1.5 s old. An edge that was paused for the source's first 650 ms then got the group in five runs of five.

**Tests.** `TestCloseLeavesTheRelayItsTimeForTheLastGroups` and `TestASourceThatClosesAtOnceStaysUntilFarEdgesHaveAsked` in `client`.

**Cost.** `Close` takes up to 1.5 s longer on a connection that is newer than that.

**What failed.** Having the relay keep the route of a finished source for 1.5 s. The edge then reached the ingress and heard that the track had ended, but delivered nothing, for the reason below.

## A stock source that leaves as soon

**Cause.** The far edge did ask, and the ingress sent it the groups that it had. But a splicer offered a source's groups only once it had seen that source live, and this one's first report said that it had finished.

**Fix.** A track that has delivered nothing takes the groups of its only source, though that has finished, if they are within the budget (`cameTooLate` in `splice/candidate.go`).
With real relays 600 ms apart there and back, and the Go library's wait taken out, the far viewers of 20 channels got the group in none before, and in all 20 in each of three runs after.

At first older groups gave the track a clock too. A tester who read this fix found that a viewer who joined just before a muted page counted from 0 again then waited 14 s.

**Tests.** `TestAFarEdgeGetsTheGroupsOfASourceThatFinishedBeforeItCouldAsk`, `TestAJoinerIsNotHeldToTheCountOfATrackThatFinishedLongBefore` and `TestAFinishedTracksLastGroupIsServedOnlyWithinTheBudget` in `internal/core`. **Cost.** None.

**Open: no relay had asked.** The group is then never sent, since moq-lite sends nothing unasked and does not name a channel's tracks. Take two meshes that differ only in the name of the track that a far viewer waits for.
Until a round trip after the source's announcement, the ingress has had the same messages in both, and it can't ask for every name. So with the messages that relays have, no ingress can get that group from a source that leaves sooner.
Edges would have to tell every relay in advance what their viewers wait for, which is a new message and has not been built. An ingress asks by itself for the tracks that a catalog lists.
This is the shorter case of `TestAWaitingViewerGetsTheOnlyGroupOfASourceThatLeavesAtOnce`, which is marked as expected to fail.

**A pair** that comes and finishes within that round trip is served too, once both have finished (`TestAFarViewerGetsTheOnlyGroupOfAListedPairThatLeavesAtOnce`). A finished source still can't set the count for a viewer who joins its live partner.

**With a [line-up](../line-up.md).** Fixed for listed tracks, which the ingress asks for as the source connects (`TestAFarViewerGetsTheOnlyGroupOfAListedTrackWhoseSourceLeavesAtOnce`).
