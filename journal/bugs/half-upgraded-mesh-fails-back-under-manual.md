# A half-upgraded mesh fails back under manual failback

**Found by** an independent test of the operator's tools.

**How it showed.** The main source had been taken, and its ingress still ran dcde4000. It crashed and returned, and viewers went back to it by themselves. After a take that `--auto` had ended, a failover was undone as the edges were upgraded.

**Cause.** An older ingress states no failure. Older relays keep a failover as a take, which ranks below any operator's.

**Fix.** Newer relays follow a source whose records come from or through an older one, and state its failure. They don't if its ingress drained or was out of reach meanwhile. Ranking a relay's take above an ended one was rejected: three takes could then outrank each other in a circle.

**Test.** `TestATakenSourceThatFailsAtAnOlderIngressLosesItsPlace` and `TestATakenSourceKeepsItsPlaceThroughACutOfItsOlderIngress` in `internal/core`.

**Cost.** An older ingress reports only stalls of about 5 s, so viewers return to a taken source there after a shorter one, as they did before.
