# A joiner makes another edge's viewers skip behind a narrow link

**How it showed.** Two edges share a link with room for under two copies. One has failed over to the standby, and the main source is back. When the other gets its first viewer, the first one's
viewers skip groups. On real processes and a link of 1.3 copies they skipped three, and the joiners got `unavailable`. In the simulator 250 of 500 drawn scenarios of this shape broke a promise.

**Found by** a tester of the core, once, and twice more by testers who read the fixes for narrow links.

**Cause.** The joiner asks for the best-ranked source, so two copies cross the link. Its sockets take the joiner's cached groups at once, and the playing copy waits behind them for a second or more.
That looks like silence, so the playing edge asks for the other source too, and each new request fills the sockets again.

**Fix.** A link remembers whether its latest backlog showed room for a second copy. If not, and another source's copy of the track is crossing, the relay at its near end holds a joiner's request
for 300 to 550 ms and reports a wait of 1 ms on both feeds (`feed/joiners.go`). A joiner whose two routes wait at the same link takes the one that another edge is fetching, from the cache on its own side.
Older relays pass the report on as any other backlog. On a link that has shown nothing yet, the request goes out, and the joiner moves once both copies have a backlog.

**Tests.** In the simulator, `TestAJoinerCostsNoGroupBehindANarrowLinkWithDeepSockets`, `TestAJoinerTakesTheSourceThatCrossesANarrowLinkAlready`, `TestAJoinerSkipsNothingBehindALinkOfNearlyTwoCopies`
and `TestAJoinerIsNotHeldForLongByACopyThatItCannotUse`. In 12 runs of real processes, on links of 1.24 to 1.8 copies, playing viewers skipped in 9 without the hold, and in none with it.

**Cost.** Behind a link that has been narrow, a joiner may start on the standby and move back later. If that copy is too late for its budget, it starts up to a group later, since each requester is held only once. While the link is still narrow, such a joiner skips groups, with or without the hold.
One dip of a second is enough, and the link counts as narrow [for 30 s more](link-that-was-once-narrow-counts-as-narrow-for-good.md). A viewer who moves to an idle edge behind it is a joiner too: on real processes it changed to the standby, and its next group came later by the sources' skew of 0.2 s.

**Tried.** Having playing edges agree at a backlog of 600 ms, before any group is shed. That mended 4 more of the 500 and made one change source back and forth.

Reporting the wait of 1 ms only once the joiner's copy had a backlog. That passed in the simulator, whose feeds take turns right up to the line. On real sockets the joiner moved to the standby
just as the playing edge moved to the main source, and both were dark for up to 17 s. `Link.Socket` in the simulator gives a link such sockets; sweeps don't use it.
