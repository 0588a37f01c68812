# Under manual failback, a stall of both sources can leave an edge on the standby

**Found by** an independent test of the last changes to failover.

**How it shows.** Pause both publishers for 1 to 9 s, and resume them together. On about a third of channels the edge's next group is the standby's. It stays there, while other relays play the main source. [The line-up's page](../../docs/line-up.md#choosing-the-source) says that such a stall changes nothing. The last release does it too.

**Cause.** `noteSwitch` makes every unplanned switch last at its relay. Only an ingress asks whether the other source worked on.

**Tried.** Letting no switch last if the standby's route was late too changed nothing: its backlog has made that good by the time of the switch. Letting none last whose group was over 0.9 s late mends all four failing cases of 20.
It was not kept. Real failovers on narrow links are that late too, and would then be undone, which is what manual failback is there to prevent.

**Fix.** A failover lasts only if the standby's ingress says that it had been sending for a group by then. The edge decides 2 s later, since a record can be a second old (`settleStays`). Delay on links has no part in that.
Asking whether both sources had lapsed also passed, but it needs a memory of its own, and misses an outage in which both disconnect. The edge already had the means to follow who works since when.

**A second cause** showed in one of 40 random runs of outages. From the third outage in 40 s, both sources stay listed while they are away, and only their records go. Nothing was told of a record that went, so an ingress took the partner for working, and its own source lost its place, though it was taken.

**Tests.** `shared_stall_test.go`, in `internal/core`.
