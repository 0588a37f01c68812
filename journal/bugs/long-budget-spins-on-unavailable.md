# A stock viewer with a long budget gets `unavailable` a hundred times a second

**Found by** an independent check of clients' requests against the promises.

**How it showed.** The only source was killed. A viewer with a budget of 10 s asked again at once, as it is told to. It made 172 requests and got about 160 copies of the last group.

**Cause.** A request was held only until it had been sent a group, and the last group was still fresh.

**Fix.** A request that was made after the latest group came is held for 3 s, whether or not it is sent that group.

**Tests.** `TestARequestWaitsOnAnUnavailableTrackThoughItsLastGroupIsFresh` in `internal/session/fanout`.

**Cost.** None.
