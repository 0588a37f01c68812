# Under manual failback, relays that wake from a pause replace the take

**Found by** an independent test of the operator's tools.

**How it shows.** Take the main source, and pause the other two of three relays for 3 s. When they wake, every viewer moves to the backup.

**Cause.** They woke to find the main source out of reach, were the majority, and wrote a take.

**Fix.** Relays write no takes. Only a source's own ingress says that it failed. See [Takes](../takes.md).

**Test.** `TestTheOperatorHasTheLastWord` in `internal/check/sim`, and `TestNoFaultOfALinkMovesTheMeshUnderManualFailback` in `internal/core`.
