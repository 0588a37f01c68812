# An edge that is cut off goes on saying `ended` after the source has returned (open)

**Found by** the check of the promises from outside. 2a4d492 has it too.

**How it shows.** A lone source finished. An edge lost its last link 8 s later, and the source then started again. Viewers who asked that edge were told `ended` until its links were back, where `unavailable` would have been true.

**Cause,** from reading. A track keeps its `ended` for as long as any viewer stays subscribed, and a newcomer shares that.

**Test.** `go test ./test/promises -faults -run TestSequences/returns-behind-a-cut` is marked as expected to fail.

**Left to try.** Giving `ended` only to those who ask within 4 s of the end, as an edge with no earlier viewer does, without sending the earlier ones another signal. No fix has been tried.
