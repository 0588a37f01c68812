# The last groups before `Close` are lost, and it returns nil

**Found by** a tester who read the fix for [groups that a track's last one overtakes](first-groups-of-a-new-track-are-never-sent.md).

**How it showed.** Go sources wrote eight captions and closed at once, 2 s after they had started. On a busy relay, 5 viewers of 200 missed some or all of them before `ended`.
Where these were the track's only groups, about half the viewers at a second relay got none.

**Cause.** The publisher hung up at the first tick of its probes after the relay had answered its farewell. That was meant as 200 ms of grace, but could be none.
The hang-up ends the relay's wait for streams that it has not read yet, and withdraws the source before an edge has asked for its first group.

**Fix.** The 200 ms are counted from the answer. None of 1,800 viewers then missed a group, at the same relay, at a second one, or at one that was 150 ms away there and back.

**Test.** `TestCloseLeavesTheRelayItsTimeForTheLastGroups` in `client`.

**Cost.** `Close` takes 100 ms longer on average.
