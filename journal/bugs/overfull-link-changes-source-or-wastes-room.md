# A link that is too narrow for the channel changes source, or wastes room (open)

**Found by** [sweeps of the simulator](../failing-seeds.md#the-sweep-at-d24189b3). In each case a link carries 90% of the channel for good, and there is no other path. The tests are in `internal/check/sim`, and are marked as expected to fail.

**Two tracks change source again and again.** Seed 6100064416 with `-crowded`, and `TestTwoTracksKeepTheirSourceOnAnOverfullLink`. Both sources are behind the link.
Sound takes its room while each video group is begun and given up, so video stops for 9 s and is `unavailable`. The edge takes such a track for silent, and changes source.

This has got worse. Of 300 variations, with a link of 85 to 95% and any skew and time of joining, b1cbac16 fails 17 and the present build 44.

| Tried | Failures of 300 |
|---|---|
| Marking frames below a long backlog again, which [loads a busy gateway](reports-keep-a-gateway-overloaded.md) | 32 |
| Timing links for 10 s after trouble, and not 2.5 | 44 |
| Calling a link overfull whenever it sheds a group | 43 |

Keeping a feed timed while it has a backlog of its own changed nothing among the seed's 200 neighbours. Each track sheds by itself, so a cure probably has to share the link between them.

**A late source alternates with one behind the link.** Seed 6100097907, and `TestALateSourceAndOneBehindAnOverfullLinkDoNotAlternate`. One source is 2.1 s late for good. After 20 s it no longer counts as late,
and it wins whenever the other's backlog is longer than that. The backlog then clears, and the other wins. [Known breaches](../../docs/guarantees.md#known-breaches) has this case: no path is fast enough.

**A lone standby loses every other group.** Seed 6100009721, and `TestAnOverfullLinkCarriesMostGroupsOfALoneStandby`. Its cost says that it has a partner, so 0.5 s of the budget is held back.
A link that loses ground holds back 0.55 s more (`losingMargin`). A 2 s group that has to wait for the one before then no longer fits, and the link is idle for 40% of the time. With no cost, all of 50 variations pass.
