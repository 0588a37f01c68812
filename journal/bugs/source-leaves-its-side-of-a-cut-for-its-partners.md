# A source leaves its side of a cut for one that has its partner

**Found by** a tester who read the fix for a publisher that fills its uplink with its own copies.

**How it showed.** Each source of a pair had an uplink of 1.7 times the bitrate. A cut left the main source on the smaller side, and the standby on the larger. The main source moved to the larger too,
and the viewers on its own side got 1 of 12 groups. The last release gave both sides all 12.

**Cause.** With room for one copy, a publisher chose by the number of relays alone.

**Fix.** A relay tells a publisher whether it reaches a source of the channel that was there first. If so, the publisher gives up its copy there.
It has to be the first, or two sources that come from one side together would each leave the other side to its partner.

**Tests.** `TestAPublisherOnANarrowUplinkLeavesNoSideForOneThatHasASource` in `client`; `TestASourceIsPrecededByAnotherThatWasInReachFirst` in `internal/core/route`.

**Cost.** A notice, `preceded`. The relay reads its routes for each named source every 3 s, and every 200 ms in a connection's first 3 s. A partner counts though it has stalled.
