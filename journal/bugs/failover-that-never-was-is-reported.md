# Under manual failback, status reports a failover that never was

**Found by** an independent test of the operator's tools.

**How it shows.** Stop the backup, and restart the main source's relay. Status says that the channel failed over to the main source.

**Cause.** The source's new ingress did not know that the missing source had only been the standby, and wrote a take.

**Fix.** Relays write no takes. Only a source's own ingress says that it failed. See [Takes](../takes.md).

**Test.** `TestOneRelaysTroubleMovesNobodyElseUnderManualFailback` and `TestNoFaultOfALinkMovesTheMeshUnderManualFailback` in `internal/core`.
