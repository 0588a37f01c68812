# A streaming viewer who resumes skips a group, if the main source has just returned

**Found by** an independent recorded check.

**How it showed.** The standby is on the air, 300 ms behind. The main source starts halfway through group 1005, so its first is 1006. 0.25 s before that begins, a viewer with stream delivery asks for a track from group 1005 on, at a relay where nobody watches it. A change of rendition does that, and so does a move.
The viewer gets some frames of 1006, a cut, and then 1006 from the standby. It never gets 1005, which is fresh, and which the edge has whole (P2). That is so for the Go library and for a stock viewer. With whole delivery nothing is skipped.

**Cause.** `awaitsEarlier` holds back a whole group for such a viewer (`leavesMoverOut`), but `Splicer.stream` (`core/splice/deliver.go`) opens the active route's later group regardless. Its first write moves the viewer's cursor past 1005.

**Fix.** Until its first delivery, an edge with a second live source streams no group beyond the one that a viewer resumes at.

**Test.** `TestAMoverIsStreamedNothingBeyondTheGroupThatItWaitsFor`, in `internal/core`.

**Cost.** If no source has a whole group, that viewer's first one comes whole instead of frame by frame.

**Tried, and left.** `leavesMoverOut` was not enough. The standby's last report can be from before it began the group.
