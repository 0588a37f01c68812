# A flood closes a cache's connection

**Found by** a tester who read the fix for [HLS players that hold much](hls-players-and-viewers-that-hold-much-run-a-relay-out-of-memory.md).

**Partly open.**

**How it showed.** A cache waited for 200 segments at a time on one HTTP/2 connection. While sessions for a public prefix flooded the relay, all 800 of its requests failed.

**Cause.** Whoever has held the most for the longest gives way, and a cache that waits for the next segments holds more than any one hog.

**Fix.** A sweep leaves half the share to the connections that have had an answer, in the order of their first. Their requests are not paced.

**Tests.** `TestThoseWhoWereServedFirstKeepHalfAShare` in `transport/ledger`, and `TestFloodsSpareACache` in test/e2e, with `-floods 6s`.

**Cost.** Hogs that take one answer can keep that half, which leaves newcomers the other.

**Open: not reached.** A cache that connects during a flood, and asks only for segments that are still to come, is closed before its first answer, and so is each of its later connections. All 800 of its requests failed, under either kind of flood.
None failed without a flood, or if it first fetched one segment that was there. `TestFloodsSpareACacheThatHasHadNoAnswerYet` is marked as expected to fail, and needs `-floods 6s`.
No fix was tried. Until it has taken an answer, such a cache looks the same as a hog that asks for those segments and will read nothing.
