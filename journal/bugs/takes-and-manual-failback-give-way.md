# A take, or manual failback, gave way to a fault of the path

**Found by** an independent test of takes and manual failback.

| How it showed | Cause | Fix | Test in `internal/core` |
|---|---|---|---|
| Under manual failback, a pause of 1.3 s at a taken source's relay put the other source on the air for 10 to 14 s. | The edge expected the source to lose its place, which it never does for its path's fault. | After a broken or quiet path it goes back at the next boundary. | `TestUnderManualFailbackATakenSourceIsBackSoonAfterItsPath` |
| A pause of 1.5 s at the edge put the other source on the air during a take. | Both links dropped, and the nearer was back first. | For 1 s after such a pause, only the taken source supplies. | `TestAnEdgesOwnPauseShowsNothingOfTheSourceThatWasLeft` |
| Under manual failback, viewers went back by themselves if the main source crashed just after its standby had restarted. | The standby had to have worked for 5 s, since records can't time a stall closely. | A disconnection's time is exact, so it need only have been working by then. | `TestManualFailbackHoldsAfterACrashJustAfterTheStandbysRestart` |
| Under manual failback, a transit's crash late in a group changed the source for good. | With little time left, the other source was asked before the other path. | The same source goes first, as under a take. With automatic failback it still changes, and comes back. | `TestUnderManualFailbackATransitsCrashChangesNoSource` |

**Cost.** If a taken source dies while its edge is paused, the failover takes 1 s longer.

**Open.** Under manual failback, a source's stall of about 1 s leaves edges that had viewers on the standby, and the rest on the main source. The ingress's record never shows so short a stall, so it states no failure. `TestUnderManualFailbackAShortStallLeavesAllEdgesOnOneSource` is marked. No fix was tried.
