# A take of a source that trails is confirmed, and moves nobody

**Found by** an independent test of the operator's tools.

**How it shows.** Delay the backup's uplink by 0.8 s, and take it. Every relay confirms, and every group still comes from the main source. With 0.45 s, an edge that had just got its first viewer stayed for 25 s.

**Cause.** An edge asked the taken source once. It learns a route's usual delay by 2% of a group at a time, and only up to 650 ms, so the source seemed late and lost the group.

**Fix.** An edge accepts the taken source's delay at once, up to 1.45 s. Each ingress states its source's delay, and a take of a source that is over 1 s behind is refused. See [Takes](../takes.md).

**Test.** `TestATakenSourceThatTrailsIsUsed` in `internal/check/sim`, and `TestATakeIsRefusedUnlessViewersWillGetItsSource` in `internal/daemon/admin`.

**Cost.** Viewers wait for the first group of the taken source for as long as it trails. A new track can also wait for a taken source that is running slow. That froze 2 viewers in 400 crowded seeds with takes, where none froze before.
