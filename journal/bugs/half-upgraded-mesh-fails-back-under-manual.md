# A half-upgraded mesh fails back under manual failback

**Found by** an independent test of the operator's tools.

**Open.**

**How it shows.** The main source has been taken, and its ingress still runs dcde4000. It crashes and returns, and viewers go back to it by themselves. A mesh of either release alone stays on the standby.
A take that `--auto` has ended does harm too: a failover in the middle of an upgrade is then undone as the edges restart.

**Cause.** An older ingress states no failure, and under a take `noteSwitch` keeps no edge on the standby. Older relays keep a failover as a take, which `route.after` ranks below any operator's, even an ended one.

**Test.** `TestATakenSourceThatFailsAtAnOlderIngressLosesItsPlace`, in `internal/core`, is expected to fail. Its links pass only what protocol 5 has.
