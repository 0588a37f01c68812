# Under manual failback, a failed source comes back if its own relay has a viewer

**Found by** an independent test of takes. It came with [the failures that an ingress states](../takes.md), and was never released.

**How it showed.** The main source crashed or stalled, and returned. Viewers who then joined at another relay got it, while earlier ones stayed on the standby.

**Cause.** An ingress states no failure of a source that was only a standby. It judged that by its own ranking, in which its own failover had just put the other source first.

**Fix.** It judges by the ranking that all relays share (`route.Table.Place`).

**Test.** `TestAFailureIsStatedThoughTheIngressHasFailedOverItself` in `internal/core`.

**Cost.** None.
