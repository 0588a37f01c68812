# A drill passes though a relay crashed as it drained, or hung

**Found by** an independent test of the operator's tools.

**How it showed.** A relay got SIGABRT while the drill drained it. Another was stopped from start to end, with no such fault in the scenario. Both drills printed "Promises held" and exited with 0.

**Cause.** Nothing read the exit code of a relay that a fault had taken down, or of a twin. Every failed reading of an admin port was ignored.

**Fix.** A drained relay must exit with 0 unless a later fault killed it, and a twin must stay up. Each relay's record has the longest time for which it did not answer, outside the faults that silence it. Over 3 s makes the run void, since its routes went unchecked.

**Test.** `TestARelayIsHeldToWhatNoFaultExplains` in `internal/check/drill/fleet`.
