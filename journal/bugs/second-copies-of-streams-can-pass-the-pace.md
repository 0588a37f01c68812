# Second copies of streams can all pass the pace at once

**Found by** a test that failed about once in a hundred runs on a busy machine.

**How it showed.** After a failover, viewers of whole groups had their second copies 150 ms late, because 30 low-latency viewers had had theirs first.

**Cause.** A turn of early frames booked no time on the port until it wrote. If the runners were held up just before that, as by a collection, each started the next, and the whole queue was taken.

**Fix.** Such a turn books its second copy as it is taken, as other turns do. With frequent collections, 456 runs then all ended alike, where about one in twenty had not.

**Test.** `TestAStreamsSecondCopyIsKnownBeforeItsTurn`, in `internal/session/cursor`. `TestOnAFullPortAFailoverCostsWholeGroupsNothingMoreBesideViewersWithABuffer` showed it.

**Tried.** The first guess was that a copy which comes a few frames at a time passed for keeping up. A stricter rule for that changed nothing.
