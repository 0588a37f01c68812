# Second copies of streams can all pass the pace at once

**Found by** a test that failed about once in a hundred runs on a busy machine.

**How it showed.** After a failover, viewers of whole groups had their second copies 150 ms late, because 30 low-latency viewers had had theirs first.

**Cause.** A turn of early frames booked no time on the port until it wrote. If the runners were held up just before that, as by a collection, each started the next, and the whole queue was taken.

**Fix.** Such a turn books its second copy as it is taken, as other turns do. With frequent collections, 456 runs then all ended alike, where about one in twenty had not.

**Test.** `TestAStreamsSecondCopyIsKnownBeforeItsTurn`, in `internal/session/cursor`. `TestOnAFullPortAFailoverCostsWholeGroupsNothingMoreBesideViewersWithABuffer` showed it.

**Tried.** The first guess was that a copy which comes a few frames at a time passed for keeping up. A stricter rule for that changed nothing.

## The group behind the copy

**Found by** an independent check of that fix, with a build whose runners yield 200 times before each turn. The same test then failed otherwise: a low-latency viewer resumed after 3.24 s.

**Cause.** The next group's frames gather while the copies go, and their turns booked nothing either. 57 viewers were each written 675 kB at once.

**Fix.** After a failover, the turn that begins a group books it too. In that build, 19 runs of 23 had taken over 3 s, and now all of 7 took 2.6 s, as they do undisturbed.

**Test.** `TestTheFramesThatGatheredBehindASecondCopyAreKnownBeforeTheirTurn`, in `internal/session/cursor`.

**Tried.** Measuring the copy as its turn is taken, not as it is queued, changed nothing.
