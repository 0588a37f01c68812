# The simulator fails seeds that break no promise

**Found by** a review of the breaches that the documents admitted, and of the simulator's failing seeds.

**How it showed.** Five seeds of long sweeps failed, and the relays had done nothing wrong. Each is saved in `internal/check/sim/testdata`.

| Scenario | Cause | Fix |
|---|---|---|
| `stall-soon-after-a-link-lengthens`, `cut-soon-after-an-unused-link-lengthens` | P2's 3 s ran from a link's gaining delay, though something died 2 s later. | That clock yields to the death's. One that starts at a death yields to nothing. |
| `two-cuts-that-are-routed-around` | A return to a source was allowed only for a fault or its undoing. Routing brings a source back with no undoing. | One more for a fault that breaks a source's best path and leaves another. |
| `joiner-keeps-a-late-sources-pace` | The 3 s ran from when the last group should have ended, though nothing died and groups came every 2 s. | Until a fault, a joiner whose first group was over 1 s late is owed that source's pace, while the source is itself late. Without that proviso, any joiner on a cached group could fall behind by 150 ms a group. |
| `starved-neighbours-keep-their-link` | The model heard a heartbeat only if both relays ran at the same instant. | It waits in the socket, as a real one does. |

**Tests.** Those scenarios, and `TestTheJudgeCatchesPlantedBreaches`, which has a late resumption after a lengthened link and an oscillation after a cut.

**Cost.** None.
