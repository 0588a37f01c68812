# A joiner makes another edge's viewers skip behind a narrow link (partly open)

**How it showed.** Two edges share a link with room for under two copies. One has failed over to the standby, and the main source is back. When the other gets its first viewer, the first one's
viewers skip groups. On real processes and a link of 1.3 copies they skipped three, and the joiners got `unavailable`. In the simulator 250 of 500 drawn scenarios of this shape broke a promise.

**Found by** a tester of the core, once, and reproduced by a tester who read the fixes for narrow links.

**Cause.** The joiner took the best-ranked source, so two copies crossed the link. The edges agreed on one only when groups were shed, and then it was the playing edge that had to change.

**Fix.** Both routes' reports show a backlog at the same link within about 400 ms. A joiner then takes the one that another edge is fetching, from the cache on its own side of the link. 21 of the 500 still fail.

**Open.** Twenty of those have a link of 1.75 to 2 copies. There the first edge's copy gets its fair share and shows no backlog, so the joiner does not learn of it, and its own viewers skip a group now and then.
A report would have to say that a feed is being carried.

**Tests.** `TestAJoinerTakesTheSourceThatCrossesANarrowLinkAlready` in the simulator, and `TestAJoinerSkipsNothingBehindALinkOfNearlyTwoCopies`, which is expected to fail.

**Cost.** The playing edge's next groups are still up to a second late, since the joiner's first request crosses the link. A joiner during a dip may start on the standby, and move back later.

**Tried.** Having playing edges agree at a backlog of 600 ms, before any group is shed. That mended 4 more of the 500 and made one change source back and forth. At 300 ms, without the joiner's rule, it mended nothing.
