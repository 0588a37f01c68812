# Under manual failback, a stall of both sources can leave an edge on the standby

**Found by** an independent test of the last changes to failover.

**How it shows.** Pause both publishers for 1 to 9 s, and resume them together. On about a third of channels the edge's next group is the standby's. It stays there, while other relays play the main source. [The line-up's page](../../docs/line-up.md#choosing-the-source) says that such a stall changes nothing. The last release does it too.

**Cause.** `noteSwitch` makes every unplanned switch last at its relay. Only an ingress asks whether the other source worked on.

**Fix.** None yet. Take the main source.

**Test.** None: seen on real processes.
