# A rolling restart leaves both sources at one relay

**Found by** an independent test of the operator's tools.

**How it showed.** With main listing relays a and b, and backup b and a, the runbook's loop left both at a for good, and every channel had `shared_path`.

**Cause.** A publisher moved at a drain or a failure, and nothing took it back.

**Fix.** A pair's source sends a spare copy to its first relay, and turns to it once it has kept up. [Going home](../going-home.md) has the options and the costs.

**Tests.** `TestAfterARollingRestartEachSourceGoesHomeUnnoticed` in internal/check/world, and internal/policy/supply/home_test.go.

**A bug of this fix,** found by an independent test of it. If home failed within 7 s of the move, the publisher hung up on the relay that still worked, and viewers changed source. It now turns back to any connection that is up. `TestASourceWhoseHomeFailsJustAfterTheMoveKeepsTheRelayThatWorks` shows it.
