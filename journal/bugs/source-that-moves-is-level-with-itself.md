# A source that had moved was level with itself, and lost its lag

**Found by** a sweep of the simulator, seed 8401196.

**How it showed.** The main source trailed by 0.49 s, and moved to another ingress just as its partner dropped. Ten seconds later a restarted edge, which heard only the main source, served a group 4.15 s old (P3).

**Cause.** Once the partner had been silent for 3 s, the only other count at the first edge was the main source's own last connection. The edge told the new ingress that the source had no lag, just after calling it
[measured](survivor-loses-groups-within-the-budget.md). So later edges held nothing back. That flag was never released.

**Fix.** A source's own connection can show that it has fallen behind, but not that it is level (`Lag` in `dating/lag.go`). The edge says nothing, and the ingress keeps the lag that it was told.

**Test.** The simulator's `later-source-moves-as-the-earlier-drops`. With `-near`, 116 of 300 seeds failed, and none does now.

**Cost.** None was seen.
