# A sign of life follows a request's signal

**Found by** a test that failed under the race detector.

**How it showed.** In 7 of 1,200 requests, a viewer was told `unavailable` and then that the request was alive.

**Cause.** The two are written by different goroutines, and were due at the same moment.

**Fix.** A sign of life is dropped, under the outbox's lock, once the signal has been given.

**Test.** `TestOnlyThoseWhoHaveBeenWatchingAreToldOfAnOldEnd` in `internal/session/fanout`, with `-count 300`.

**Cost.** None.
