# A relay that has just started gives its reserve to newcomers

**Found by** an independent test of the operator's tools.

**Open.**

**How it shows.** Two edges of 20 Mbit/s have admitted 52 viewers, and are refusing others. One restarts, after a drain or a crash, and admits 8 to 12 of those in its first half second. When the other crashes 20 s later, 2 to 7 of the first viewers lose their picture for good (P2).
Those newcomers had `NoSpare`. By default they also [got in as movers](waiting-newcomers-get-in-as-movers.md), and 34 lost their picture. With no restart nobody does. dcde4000 keeps no reserve.

**Cause.** The reserve is 0 until the neighbours have reported and a tick has read their reports. `Site.Reserve` calls a site that it has not heard from settled, and admission does not wait.

**Test.** `TestARelayThatHasJustStartedLeavesRoomForANeighboursViewers`, in `internal/check/world`, is expected to fail.
