# A confirmed take is lost when relays and publishers restart

**Found by** an independent test of the operator's tools.

**How it shows.** Take the backup, and restart the relay and both publishers. Viewers get the main source. The take was also lost if the only relay crashed just after confirming it. A publisher that had been away could bring back a take that had been released.

**Cause.** Only the memory of relays and publishers held a take, and publishers were told up to 200 ms later.

**Fix.** Each relay saves a take before it sends its receipt. See [Takes](../takes.md).

**Test.** `TestATakeOutlastsEveryProcessAndAnOldOrBadFile` in `test/e2e`, and the tests of `internal/daemon/takefile`.

**Cost.** A take waits for each relay's disk, for up to 2 s in all. Viewers move without waiting for that.
