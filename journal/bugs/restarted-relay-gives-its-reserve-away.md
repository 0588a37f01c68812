# A relay that has just started gives its reserve to newcomers

**Found by** an independent test of the operator's tools.

**How it shows.** Two edges of 20 Mbit/s have admitted 52 viewers, and are refusing others. One restarts, after a drain or a crash, and admits 8 to 12 of those in its first half second. When the other crashes 20 s later, 2 to 7 of the first viewers lose their picture for good (P2).
Those newcomers had `NoSpare`. By default they also [got in as movers](waiting-newcomers-get-in-as-movers.md), and 34 lost their picture. With no restart nobody does. dcde4000 keeps no reserve.

**Cause.** The reserve is 0 until the neighbours have reported and a tick has read their reports. `Site.Reserve` calls a site that it has not heard from settled, and admission does not wait.

A pause did the same. The relay woke with the reserve of before, and admitted 30 newcomers though its neighbour now had the whole audience.

**Fix.** With `egress`, newcomers wait for 2 s after a relay first hears a peer (`relay/briefing.go`). In a site they also do after it was paused, or had heard no peer. Movers never wait, and nor does anybody at a relay with no links.

**What failed.** Ending the wait once every near peer had reported. A full neighbour's first round trips are over 15 ms, so it passed for a distant one, and 3 restarts of 6 still admitted about 19 too many.

The wait let a large site's movers in first. Their number passed for a rush at every relay, so 13 stock viewers waited 6 s more, and were refused. Movers no longer count towards that (`TestMoversWhoFillARestartedRelayKeepNoNewcomerWaiting`).

**Cost.** Those joins take up to 2 s longer. HLS players don't wait, since they can only be refused.

**Test.** `TestARelayThatHasJustStartedLeavesRoomForANeighboursViewers`, in `internal/check/world`, with crashes, pauses and a cut.
