# Slow hosts change the source again and again (open)

**Found by** [the second run at full size](../full-size.md), in which 713 viewers changed source four times with no fault.

**Tried.** Slow hosts were modelled in `bench/sim` for five minutes, with eight seeds each. The table gives the most changes of source in a seed.

| Trouble | dcde4000 | With [the hold after a relapse](recurring-stall-makes-failback-oscillate.md) |
|---|---|---|
| The main ingress pauses for 0.2-0.9 s every 5-30 s | 7 | 3 |
| Both ingresses do, each at its own times | 8 | 8 |
| The edge and the transits do, every 2-10 s | 2 | 2 |
| Every relay pauses for 0.1-0.6 s every 1-8 s | 4 | 4 |
| Every relay has 30% of the time | 0 | 0 |

**Cause.** In three seeds of the second row, all but two changes were failovers from a source whose relay had just paused. Damping failback can't prevent those, and waiting longer would delay every real failover.
Nothing shows which row, if any, happened at full size.

**Test.** `TestBriefPausesOfBothIngressesChangeTheSourceSeldom` in `internal/check/sim`, marked as expected to fail.
