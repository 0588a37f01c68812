# Under manual failback, an edge went back by itself

**Found by** [the simulator](../eased-checks.md#later-tries), once its sweep of manual failback had every kind of fault.

**How it showed.** In 14 of 3,000 seeds a viewer returned to the source that it had before the fault. Eleven were moves to a cheaper source after a drain, a new price, a move, a dearer path or a track's gap, with no failover between sources. The other three follow.

**An edge that was cut off** failed over as its first link came back, and returned 13 to 17 s later. It noted that it should stay only if routing knew the channel. The group had come before the route.

**Fix.** That condition is deleted (`noteSwitch` in `core/take.go`).

**Tests.** `TestAFailoverAsACutHealsLastsUnderManualFailback`. The sweep now cuts relays off too, and 3,000 seeds are clean.

**Cost.** None was seen.

**A slow link that both sources are behind.** The edge fails over to the standby by a detour. That makes the standby first, so it is given its cheapest path, which is the slow link. The next group is late there, and comes from the main source's detour.
A stay now changes the order of the sources, and no path (`Table.plan`). The test is `TestAFailoverPastASlowLinkLastsUnderManualFailback`.
