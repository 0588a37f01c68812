# Manual failback acts as automatic while most relays are down

**Found by** an independent test of the operator's tools.

**How it shows.** Kill three of five relays, and restart the main source. Viewers return to it with no take.

**Cause.** Only a relay on the larger side of a cut made a failover last.

**Fix.** An ingress states what it saw, and an edge stays for itself. Neither needs a majority.

**Test.** `TestManualFailbackHoldsWithMostRelaysGone` in `internal/core`.
