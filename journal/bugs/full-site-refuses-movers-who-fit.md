# The last edge of a site refuses movers who would fit

**Found by** an independent test of the last changes to admission.

**How it showed.** A site of three edges has 284 viewers, whom one edge would admit as newcomers. Two edges pause or die. Twenty viewers skip two to seven groups (P2), and newcomers can be admitted meanwhile. Before 08d8cbad nobody skipped more than one.

**Cause.** In a full site, `Room.Left` gives movers nine tenths of the newcomers' room, even if the rest of them would fit.

**Fix.** The tenth is held back only at a relay that its own viewers had filled to half or more. Below that, the survivors can take half a site, and no refusals need follow. Undoing [the tenth](survivors-of-half-a-site-take-too-many-movers.md) would have brought that bug back.

**Test.** `TestOnlyARelayThatWasHalfFullLeavesRoomForRefusals` in `internal/core/room`. On real processes nobody skipped more than one group in four runs, two with pauses and two with crashes.

**Cost.** None was seen. At a relay that was fuller, a newcomer can still get a seat of that tenth, which a mover is refused.
