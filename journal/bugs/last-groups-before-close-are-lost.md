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

**What failed.** Having the relay keep the route of a finished source for 1.5 s. The edge then reached the ingress, heard that the track had ended, and did not ask for the group.

**What is open.** A stock source that leaves before an edge has asked for its track. If no relay had asked, the group was never sent, since moq-lite sends nothing unasked and does not name a channel's tracks.
That is the shorter case of `TestAWaitingViewerGetsTheOnlyGroupOfASourceThatLeavesAtOnce`, which is marked as expected to fail.
If another had, the ingress has the group, and an edge could fetch it from a finished source whose route was kept. That was not reached.
