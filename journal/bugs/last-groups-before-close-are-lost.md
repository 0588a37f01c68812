# The last groups before `Close` are lost, and it returns nil

**Found by** a tester who read the fix for [groups that a track's last one overtakes](first-groups-of-a-new-track-are-never-sent.md).

**How it showed.** Go sources wrote eight captions and closed at once, 2 s after they had started. On a busy relay, 5 viewers of 200 missed some or all of them before `ended`.
Where these were the track's only groups, about half the viewers at a second relay got none.

**Cause.** The publisher hung up at the first tick of its probes after the relay had answered its farewell. That was meant as 200 ms of grace, but could be none.
The hang-up ends the relay's wait for streams that it has not read yet, and withdraws the source before an edge has asked for its first group.

**Fix.** The 200 ms are counted from the answer. None of 1,800 viewers then missed a group, at the same relay, at a second one, or at one that was 150 ms away there and back.

**Test.** `TestCloseLeavesTheRelayItsTimeForTheLastGroups` in `client`.

**Cost.** `Close` takes 100 ms longer on average.

**What is open.** A source that connects, writes its only group and closes at once is gone within about half a second, and a far edge may not have asked by then.
With 300 ms there and back between two busy relays, 3 such viewers of 400 got `ended` and no group. None missed it where the source stayed for 2 s. The shorter case of `TestAWaitingViewerGetsTheOnlyGroupOfASourceThatLeavesAtOnce` is marked as expected to fail.
