# One early splice made every later change of source skip

**Found by** the independent recorded check.

**How it showed.** The second receiver of a feed that counts from 0 started a group before a splice. Takes 15 s later each skipped 2 s.

**Cause.** The partner's first word was from the other side of the splice, so the two passed for different encoders, and only the first word counted.

**Fix.** The verdict is taken back once the two have the same keyframes and the same clock. It is still never reached later, since either may fall behind.

**Tests.** `TestASpliceAsTheSecondReceiverStartsLeavesThemOneFeed`, seeded, in `test/feeds`.
