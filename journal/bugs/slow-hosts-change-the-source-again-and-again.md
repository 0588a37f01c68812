# Slow hosts change the source again and again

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

**Fix.** Half of those failovers were early: the source had been silent for 700 ms in mid-group, and would have finished the group on time. The splicer now counts failovers after which the source turned out under 900 ms late, whichever source it was (`splice/grace.go`).
After two in five minutes, no source is given up early for ten minutes, and the grace is all that players have.

**Tests.** `TestBriefPausesOfBothIngressesChangeTheSourceSeldom` in `internal/check/sim`. The judge now allows four changes in five minutes if a run's only faults are stalls that players can wait out.
`TestStallsThatPlayersCanWaitOut` aims such stalls at the ends of groups. It fails without the fix, and 200 seeds pass with it.

**Cost.** In those ten minutes, a source that really dies in silence makes its group up to 800 ms late, where it was 450 ms. That is over the target, and within a player's margin. The run at full size has not been repeated. That cost has [since been narrowed](long-silence-is-taken-for-a-brief-stall.md).

**A host that withholds most of its cores.** A later run at full size had four changes with no fault, at an ingress that had lost 60% of its cores. That does not happen in virtual time. With one ingress or both running for 40%, 25% or 13% of the time, for three minutes, 120 seeds had two changes of source in all. `TestIngressesThatAreShortOfCPUChangeTheSourceTwiceAtMost` keeps some of those.
The model's waits are at most 250 ms. A real host's may be longer, and it has not been tried again on real machines.
