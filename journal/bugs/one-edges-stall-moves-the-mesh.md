# Under manual failback, a stall on one edge's links moves the whole mesh

**Found by** an independent test of the operator's tools.

**How it shows.** Stall one edge's links for about 1 s. Viewers at the main source's own relay move to the backup for good.

**Cause.** An edge made its first failover a take, though it can't tell a silent link from a silent source.

**Fix.** The edge ranks the standby first for itself, and tells nobody. See [Takes](../takes.md).

**Test.** `TestManualFailbackWaitsForTheOperator` in `internal/core`.

**Cost.** Until the next take, two edges can be on different sources.
