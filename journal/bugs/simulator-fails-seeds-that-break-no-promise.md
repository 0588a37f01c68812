# The simulator fails seeds that break no promise

**Found by** a review of the breaches that the documents admitted, and of the simulator's failing seeds.

**How it showed.** Seeds of long sweeps failed, and the relays had done nothing wrong. Each is saved in `internal/check/sim`.

| Scenario | Cause | Fix |
|---|---|---|
| `stall-soon-after-a-link-lengthens`, `cut-soon-after-an-unused-link-lengthens` | P2's 3 s ran from a link's gaining delay, though something died 2 s later. | That clock yields to the death's. One that starts at a death yields to nothing. |
| `two-cuts-that-are-routed-around` | A return to a source was allowed only for a fault or its undoing. Routing brings a source back with no undoing. | One more for a fault that breaks a source's best path and leaves another. |
| `joiner-keeps-a-late-sources-pace` | The 3 s ran from when the last group should have ended, though nothing died and groups came every 2 s. | Until a fault, a joiner whose first group was over 1 s late is owed that source's pace, while the source is itself late. Without that proviso, any joiner on a cached group could fall behind by 150 ms a group. |
| `starved-neighbours-keep-their-link` | The model heard a heartbeat only if both relays ran at the same instant. | It waits in the socket, as a real one does. |
| `slowed-source-ends-a-group-before-a-fault`, `group-is-cut-before-its-first-frame`; seeds 2806083578 and 2806069981 | The judge took a group's end from the script. A simulated fault takes effect only between frames, so a group that was delivered before a fault counted as one that was owed after it. | The source records when it ended each group, and the earlier time counts. |
| `relay-pauses-before-a-late-sources-group` | A fault explained a skip only if the group was due under 0.5 s before, and this source lagged by more. | It also explains the next group, if the one before came under a period ago. |
| `TestAStarvedEdgeIsOwedNoGroupOnceItsLastLinkIsChoked` | P2's clock is void if the last path is cut within 1 s of the due time, but was not if it fell to 5% of the channel. | In a simulated run, a link of under 75%, over which no group is owed, counts as cut for that rule. |

**Tests.** Those scenarios, and `TestTheJudgeCatchesPlantedBreaches`, which has a late resumption after a lengthened link and an oscillation after a cut.

**Cost.** None.
