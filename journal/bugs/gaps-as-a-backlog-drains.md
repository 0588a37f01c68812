# A recording lists gaps just as its backlog drains

**Found by** an independent test of the operator's tools.

**How it showed.** After its store had been full for 60 s, a lone recorder listed saved groups as gaps for a second.

**Cause.** A playlist took its listings from a cache that is up to 1 s old, and the backlog's age from the present.

**Fix.** Each reading keeps the backlog's age from just before it.

**Tests.** `TestABacklogThatHasJustDrainedIsNoGap`, in `internal/clients/record`.

**Cost, and what is left.** None was seen.
