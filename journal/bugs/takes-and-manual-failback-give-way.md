# A take, or manual failback, gave way to a fault of the path

**Found by** an independent test of takes and manual failback.

| How it showed | Cause | Fix | Test in `internal/core` |
|---|---|---|---|
| Under manual failback, a pause of 1.3 s at a taken source's relay put the other source on the air for 10 to 14 s. | The edge expected the source to lose its place, which it never does for its path's fault. | After a broken or quiet path it goes back at the next boundary. | `TestUnderManualFailbackATakenSourceIsBackSoonAfterItsPath` |
| A pause of 1.5 s at the edge put the other source on the air during a take. | Both links dropped, and the nearer was back first. | For 1 s after such a pause, only the taken source supplies. | `TestAnEdgesOwnPauseShowsNothingOfTheSourceThatWasLeft` |
| Under manual failback, viewers went back by themselves if the main source crashed just after its standby had restarted. | The standby had to have worked for 5 s, since records can't time a stall closely. | A disconnection's time is exact, so it need only have been working by then. | `TestManualFailbackHoldsAfterACrashJustAfterTheStandbysRestart` |
| Under manual failback, a transit's crash late in a group changed the source for good. | With little time left, the other source was asked before the other path. | The same source goes first, as under a take. With automatic failback it still changes, and comes back. | `TestUnderManualFailbackATransitsCrashChangesNoSource` |

## Other inputs of each kind

The first three fixes above went by what the edge could see, and the last held only under manual failback. A seeded sweep of short pauses and cuts, and other timings, got round each. These replace them.

| What was left | Fix | Test |
|---|---|---|
| A link that was slow and stayed up, or a stumble of the source, still cost the wait of 10 to 14 s. | Only the ingress knows whether it is weighing a failure, so its health record says that the taken source keeps its place. | `TestUnderManualFailbackATakenSourceIsBackSoonAfterAFaultThatCostsItNoPlace` |
| An edge that was cut off for a second, and not paused, showed the other source, in over 24 of 300 seeds. | The wait follows any time in which the edge had no path at all. None of 1,500 seeds fails. | `TestAHiccupOfARelayDoesNotUndoATake` in `internal/check/sim` |
| A crash during the standby's first group, or a stall just after it, still went back. | The standby counts from 1 s after it connected, and against a stall from 2 s after its first group. | `TestManualFailbackHoldsAfterACrashInTheStandbysFirstGroup` |
| With automatic failback, a transit's late crash changed the source for 8 s or more. | After a break the same source always goes first. If the break was at its ingress, its other paths say so within moments. | `TestATransitsCrashKeepsTheSourceWhereverItFallsInAGroup` in `internal/check/sim` |

**Cost.** If a taken source dies while its edge is paused or cut off, the failover takes 1 s longer. If an ingress crashes late in a group, the standby is asked only once the source's other path has broken too. An ingress of 2bde6d45 doesn't say that a source keeps its place, so edges wait for it as they did.

[A short stall](short-stall-splits-the-mesh-under-manual-failback.md) has a file of its own.

**A bug of this fix,** found by an independent test of it. Under manual failback, a take restated its source's old health record with the word that it keeps its place, and dated that now. The channel's timeline so went back by the record's age. A slate that was taken later never came on, and a separate encoder that restarted was placed 22 s behind. The amended record now keeps its date. `TestATakeDoesNotMakeItsSourcesRecordSeemNewer` shows it.
