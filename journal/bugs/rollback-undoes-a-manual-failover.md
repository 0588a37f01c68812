# A rollback undoes a manual failover, and the next upgrade brings it back

**Found by** an independent test of the operator's tools.

**How it showed.** Under `failback: manual`, the main source crashed and returned. A rollback to dcde4000 put viewers back on it, and a second upgrade moved them to the standby with no fault.

**Cause.** A failure travelled only in protocol 6, and stayed in the file of takes meanwhile.

**Fix.** A peer of protocol 5 is sent the take that it would have made itself. Both releases then agree, and an operator's take ends the failover in both.

**Test.** `TestAManualFailoverReachesRelaysOfTheLastVersion` in `internal/core`.

**Cost.** Older relays keep that take if failback becomes automatic, as they do their own.
