# The source changes once too often after several faults

**Found by** a sweep of 100,000 fresh seeds with `-crowded`. The last release passes the first case.

**How it showed.** After faults that come close together, the source changes four times with no fault in between, where the judge allows three.

**Cause.** There were three.

- Each source was behind a link that carries 90% of it. The standby had just taken over and lacked one frame of a group, when the last of the other's copy came out of the sockets and took the viewers back.
- Each such link sheds a group now and then, and the edge changed source for every one.
- Viewers [passed through a third source](viewers-pass-through-a-third-source.md), which has its own entry.

**Fix.** When a group is too late for players either way, a route that is still sending keeps it if it lacks 190 ms or less (`aboutToFinish`, [since deleted](../splicer-rules.md)).
Viewers who have left a link for its backlog don't go back across it for the sake of another link's, unless it shows room (`isNoWider` in `splice/crowd.go`).

**Tests.** `TestSourcesSettleLongAfterTheLastFault` and `TestViewersBehindTwoLinksThatAreTooNarrowSettleOnOne` in `internal/check/sim`. Of 300 scenarios near each, 83 and 172 failed, and none does.

**Cost.** Such a group can come up to 190 ms later than the standby's copy. Behind two links that are both too narrow, viewers skip the groups that theirs sheds, though the other could have brought some.
