# A joiner makes another edge's viewers skip behind a narrow link

**How it showed.** Two edges share a link with room for under two copies. One has failed over to the standby, and the main source is back. When the other gets its first viewer, the first one's
viewers skip groups. On real processes and a link of 1.3 copies they skipped three, and the joiners got `unavailable`. In the simulator 250 of 500 drawn scenarios of this shape broke a promise.

**Found by** a tester of the core, once, and reproduced by a tester who read the fixes for narrow links.

**Cause.** The joiner took the best-ranked source, so two copies crossed the link. The edges agreed on one only when groups were shed, and then it was the playing edge that had to change.

**Fix.** Both routes' reports show a backlog at the same link within about 400 ms. A joiner then takes the one that another edge is fetching, from the cache on its own side of the link.

On a link of 1.75 to 2 copies the first edge's copy gets all that it needs as its fair share, and has no backlog. So while a joiner's first group has one,
a copy of that track from another source reports a wait of 1 ms at the same link (`noteJoiners` in `feed/backlog.go`). Older relays pass that on as any other backlog.

**Tests.** `TestAJoinerTakesTheSourceThatCrossesANarrowLinkAlready` in the simulator, and `TestAJoinerSkipsNothingBehindALinkOfNearlyTwoCopies`. Of 100 scenarios near the second, 70 failed and none does.

**Cost.** The playing edge's next groups are still up to a second late, since the joiner's first request crosses the link. A joiner during a dip may start on the standby, and move back later.

**Tried.** Having playing edges agree at a backlog of 600 ms, before any group is shed. That mended 4 more of the 500 and made one change source back and forth. At 300 ms, without the joiner's rule, it mended nothing.
