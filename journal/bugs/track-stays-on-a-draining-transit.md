# A track stayed on a detour through a draining relay

**Found by** the recorded check. A source stalled for 1 to 3 s, a detour through the draining relay answered first, and the track stayed there until that relay's exit broke it. That could change the source in mid-group (P5).

**Cause.** Only a path that routing had given up was left without a hold and a trial. The good path had been blamed for the stall.

**Fix.** So is a detour through a relay that drains, if the planned path has none. While the active path has not broken, such a detour only lends groups.

**Tests.** `TestADetourThroughARelayThatDrainsOnlyLendsGroups` and `TestATrackLeavesADetourThroughARelayThatDrains` in `internal/core`.
