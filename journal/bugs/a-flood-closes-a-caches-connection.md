# A flood closes a cache's connection

**Found by** a tester who read the fix for [HLS players that hold much](hls-players-and-viewers-that-hold-much-run-a-relay-out-of-memory.md).

**How it showed.** A cache waited for 200 segments at a time on one HTTP/2 connection. While sessions for a public prefix flooded the relay, all 800 of its requests failed.

**Cause.** Whoever has held the most for the longest gives way, and a cache that waits for the next segments holds more than any one hog.

**Fix.** A sweep leaves half the share to the connections that have had an answer, in the order of their first. Their requests are not paced.
A cache that connected during a flood, and asked only for segments that were still to come, was still closed before its first answer, and all 800 requests failed again. So what is left of that half goes to connections that the relay has kept waiting.
They come after all who have been answered, or a flood that only waits would push out a cache that has taken a segment.
And they stay paced: unpaced, such a flood took a relay from about 330 MiB to 400 or more, and once to 791.

**Tests.** `TestThoseWhoWereServedFirstKeepHalfAShare` and `TestThoseWhoAreKeptWaitingComeAfterThoseWhoWereServed` in `transport/ledger`, and `TestFloodsSpareACache` and `TestFloodsSpareACacheThatHasHadNoAnswerYet` in test/e2e, with `-floods 6s`.

**Cost.** Hogs that take one answer, or wait for one, can keep that half, which leaves newcomers the other.

**A flood that does as a cache does** can fill that half first, and nothing in their requests tells them apart. A cache that is listed in `caches` now comes before them all: `TestAListedCacheThatWaitsOutlivesEarlierConnectionsThatDoTheSame`, in `transport/ledger`. One that is not listed can still be closed: `TestACacheThatWaitsOutlivesEarlierConnectionsThatDoTheSame` is marked.
