# The source changes once too often after several faults

**Found by** a sweep of 100,000 fresh seeds with `-crowded`. The last release passes the first case.

**How it showed.** After faults that come close together, the source changes four times with no fault in between, where the judge allows three.

**Cause.** There were three.

- Each source was behind a link that carries 90% of it. The standby had just taken over and lacked one frame of a group, when the last of the other's copy came out of the sockets and took the viewers back.
- Each such link sheds a group now and then, and the edge changed source for every one.
- The judge missed two faults. In the simulator a drained relay exits after 3 s and its sources are cut off. Of the four changes, two followed those exits, one a truncated group, and one was the failback.

**Fix.** When a group is too late for players either way, a route that is still sending keeps it if it lacks 190 ms or less (`aboutToFinish` in `splice/verdict.go`).
Viewers who have left a link for its backlog don't go back across it for the sake of another link's, unless it shows room (`isNoWider` in `splice/crowd.go`).
The judge's count starts again when the source in use loses its ingress at the end of a simulated drain, as it does for a kill.

**Tests.** `TestSourcesSettleLongAfterTheLastFault` and `TestThreeSourcesSettleAfterTwoDrains` in `internal/check/sim`, and `TestViewersBehindTwoLinksThatAreTooNarrowSettleOnOne`. Of 300 scenarios near the first and the last, 83 and 172 failed, and none does.

**Cost.** Such a group can come up to 190 ms later than the standby's copy. Behind two links that are both too narrow, viewers skip the groups that theirs sheds, though the other could have brought some.
