# A starved edge resumes late after a batching source skips a group

**Found by** a sweep of 100,000 fresh seeds with `-crowded`. The last release passes it.

**How it showed.** The main source sends whole groups at once, and skips one. The edge runs for 13% of the time from just when that is due. The standby's group comes 3.16 s after the fault.

**Cause.** A starved relay blames a route only for silence up to its last pause but one, since the rest may be in a socket. That took 1 s here.
It asked a standby sooner only if it had a part of the group and the budget was running out.

**Fix.** It also asks if one more pause would leave the group 500 ms overdue, and takes the standby's copy once it is 700 ms overdue (`cannotWaitToRead` in `splice/pause.go`).

**Test.** `TestAStarvedEdgeResumesInTimeAfterABatchingSourceSkipsAGroup` in `internal/check/sim`. Of 200 scenarios near it, 107 failed and none does.

**Cost.** A starved edge may change source for a group that was 700 ms late and in its socket.
