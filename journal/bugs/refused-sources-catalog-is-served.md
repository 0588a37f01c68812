# A refused source's catalog is served

**Found by** an independent test of the core, with real processes.

**How it showed.** Viewers' catalogs listed a refused standby's French track for about 1 s. When it was the only source, its catalog replaced the last good one.

**Cause.** Only media was held back until the check. State tracks were not.

**Fix.** Nothing that a source sends is passed on while it is [on trial](../trial-of-a-source.md).

**Tests.** `TestNoOtherRelayHearsOfASourceInTheWrongFormat` in `internal/core`.

**Cost.** None of its own.
