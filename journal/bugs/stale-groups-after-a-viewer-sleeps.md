# The Go library hands over stale groups after its machine sleeps

**Found by** a tester of the client libraries.

**How it showed.** After 12 s of suspend a viewer got groups 12 to 13 s old, each with an `Age` of 2 s. The suspend was imitated: the process was paused, and built with a monotonic clock that stood still.

**Cause.** Ages came from the monotonic clock alone, which does not count sleep.

**Fix.** Each update, and each `Next`, compares the two clocks' progress. If the wall clock is 100 ms ahead, the relays' clocks are forgotten and asked for again, and groups on their way wait for the answer. Queued groups are taken to be that much older.

**Test.** `TestNoGroupFromBeforeASleepIsHandedOver` and `TestSettingTheWallClockCostsNoGroup`, in `client`.

**Cost.** A wall clock that is set forward delays a group by a round trip, and can drop those that a busy application has left in the queue. A publisher does not look for its own machine's sleep.
