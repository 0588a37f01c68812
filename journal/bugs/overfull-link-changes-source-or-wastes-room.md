# A link that is too narrow for the channel changes source, or wastes room (open in part)

**Found by** [sweeps of the simulator](../failing-seeds.md#the-sweep-at-d24189b3). In each case a link carries 90% of the channel for good, and there is no other path. The tests are in `internal/check/sim` and pass. What is left is at the end.

**Two tracks change source again and again.** Seed 6100064416 with `-crowded`, and `TestTwoTracksKeepTheirSourceOnAnOverfullLink`. Both sources are behind the link.
Sound takes its room while each video group is begun and given up, so video stops for 9 s and is `unavailable`. The edge takes such a track for silent, and changes source.

Of 300 variations, with a link of 85 to 95% and any skew and time of joining, b1cbac16 failed 17 and a later build 44.

| Tried | Failures of 300 |
|---|---|
| Marking frames below a long backlog again, which [loads a busy gateway](reports-keep-a-gateway-overloaded.md) | 32 |
| Timing links for 10 s after trouble, and not 2.5 | 44 |
| Calling a link overfull whenever it sheds a group | 43 |

Keeping a feed timed while it has a backlog of its own changed nothing among the seed's 200 neighbours.

The cure was to delete a condition. A standby behind the same link was asked if its reports were further on, but the active route's reports wait behind the other track's frames.
Of 300 new variations, 34 failed before that and none after. Sharing what is known of the link between a channel's tracks gained nothing: 116 of the seed's 200 neighbours failed, against 115.

**A late source alternates with one behind the link.** Seed 6100097907, and `TestALateSourceAndOneBehindAnOverfullLinkDoNotAlternate`. One source is 2.1 s late for good. After 20 s it no longer counts as late,
and it wins whenever the other's backlog is longer than that. The backlog then clears, and the other wins.
Now a source that trails, but brings each group in time, keeps its place against a route that was left for a backlog within the last minute. Asking that the rival still show a backlog left 191 of 200 failing, since an idle link has none.

**A lone standby loses every other group.** Seed 6100009721, and `TestAnOverfullLinkCarriesMostGroupsOfALoneStandby`. Its cost says that it has a partner, so 0.5 s of the budget is held back.
A link that loses ground holds back 0.55 s more (`losingMargin`). A 2 s group that has to wait for the one before then no longer fits, and the link is idle for 40% of the time. With no cost, all of 50 variations pass.
Now a group that waits only for the one before is exempt from `losingMargin`. All 200 neighbours pass, and so do those of seed 7100029800. Taking the larger of the two margins did as well, but changed which groups other scenarios shed, and hid a planted breach.

**A catalog never arrives.** Seed 7100040898 with `-crowded`, and `TestACatalogCrossesAnOverfullLinkAfterItsSourceMoves`. Its frame was half sent as a spare when its feed became primary. It went on as a burst,
and a link that is always busy with live frames has no room for bursts. A frame that never expires now starts again as a live one. The queue's test of a frame that goes on in pieces gives it an expiry, as all media has.

**One track stops for 13.5 s.** `TestTwoTracksShareAnOverfullLink`, at 88%. Feeds that are behind take turns by whole groups, and a group whose frames had been left out still ended its feed's turn.
So a track that had shed some groups waited a turn for each, measured a lower rate, and shed more. Now only a group that has sent frames ends a turn (`TestAGroupWhoseFramesWereDroppedTakesNoTurn` in `core/sendqueue`).
With links of 80 to 98% and three times of joining, 12 runs of 24 had an `unavailable`, and one does now. In 100 runs nearby, 13% more groups arrive. No cost was seen.

**Still open.** In that one run, at 83%, a joiner's sound is `unavailable`, and starts only after 19 s. It was not traced. `TestAJoinersSecondTrackStartsOnAnOverfullLink` is marked.

It has since been traced. A feed that has brought no whole group reckons the link's rate over its waits for the other track's turns too. So it gives up each group after four frames, and waits again.
Of 80 runs, on links of 59 to 95%, seven have an `unavailable`. Which seven depends on a few bytes of requests, so the test now has several.

| Tried, once the feed has shed a group | Runs of 80 |
|---|---|
| Reckoning by its own turn, as a feed that plays does | 11 |
| Giving up no group that has half its budget left | 5 |

Neither is a cure, and neither was kept.

**Also open.** In crowded seed 8860001828 the paths to both sources carry 90% of the channel, and the source changes four times in 30 s (P5). 62320af6 fails it too. It was not traced, and `TestTwoOverfullPathsDoNotTakeTurns` is marked.
