# A rollback undoes a manual failover, and the next upgrade brings it back

**Found by** an independent test of the operator's tools.

**Open.**

**How it shows.** Under `failback: manual`, the main source crashes and returns. Go back to dcde4000 one relay at a time, and viewers return to it with no take. Upgrade again, and the whole mesh moves to the standby with no fault.

**Cause.** A failure travels only in protocol 6 (`putOf6`), so older relays never hear of it. It stays in the file of takes meanwhile, and only a later take ends it. The runbook says to check takes alone after going back.

**Test.** `TestAManualFailoverReachesRelaysOfTheLastVersion`, in `internal/core`, is expected to fail. It covers the rollback.
