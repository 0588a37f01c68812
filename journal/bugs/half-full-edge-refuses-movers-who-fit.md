# An edge that counts as half full still refuses movers who would fit

**Found by** an independent test of [the fix for movers who would fit](full-site-refuses-movers-who-fit.md).

**How it showed.** A site of three edges has 284 viewers, whom one edge would admit as newcomers. Two edges pause. If the survivor had 160 of them, 20 viewers skip 10 or 11 groups (P2). If it had a third, and a few newcomers come during the move, about 24 skip five. Before 08d8cbad nobody skipped in either case.

**Cause.** `Room.Left` holds back a tenth wherever `filled` is half of the room, however few movers there are. `filled` is the load when the last newcomer was let in, so one newcomer during the move makes the movers count as the relay's own, and it does not fall when viewers leave.

**Fix.** The missing fact was how many would come. The site now remembers its audience from before anybody fell silent, and divides that among the survivors (`Site.divide`). The tenth is held back only if a relay's share will not fit. The test of half the room is deleted.

**Tests.** `TestOnlyARelayWhoseShareWillNotFitLeavesRoomForRefusals` in `internal/core/room`, and `TestTheSurvivorsShareTheAudienceThatTheSiteHad` in `internal/core/site`. On real processes nobody skipped, in five runs of the four cases. That proves less than it seems: a survivor of under 200 viewers holds back the tenth only by a race. One of 205 also passed, with movers like its own viewers, but [not with lighter ones](edge-refuses-lighter-movers-who-fit.md).

**Cost.** Where the share will not fit, a newcomer can still get a seat of that tenth, which a mover is refused.

**Since then** the share and its tests have been deleted, for [one test of movers](../one-test.md).
