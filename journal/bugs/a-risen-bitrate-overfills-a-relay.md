# A rise in bitrate leaves a relay overfull for good

**Found by** an independent test of crowds.

**How it showed.** 70 viewers joined a channel at 0.5 Mbit/s, which rose to 2, on a port of 100. 69 of them lost half their groups from then on, with no signal. All 20 viewers of another channel froze.

**Cause.** Prices followed the bitrate, but no seat was ever taken back for lack of room.

**Fix.** The room counts the load that has grown since it was admitted, and tests again with each group (`room/growth.go`). It dismisses the newest viewers of the channels that rose (`admit/dismiss.go`). Two large groups in a row now set a track's bitrate at once. In the same case 43 are told `unavailable`, the other 47 skip nothing, and one of the 20 freezes for 0.1 s. [Keeping admission true](../keeping-admission.md) has the limits.

**Tests.** `TestARiseInBitrateCostsItsOwnNewestViewersTheirSeats` in `internal/session/admit`. `TestAFullEdgeWhoseLoadHasChangedSurvivesAFailover` and `TestViewersWhoNoLongerFitMoveToANeighbour` in `internal/check/world`. `TestABusySceneCostsNobodyASeat` and `TestOneLargeGroupCostsNobodyASeat` guard the other side.

**Cost.** A lasting rise of 9 to 20% at a full relay with no neighbour now costs some viewers their seats. They would have played until the next fault.
