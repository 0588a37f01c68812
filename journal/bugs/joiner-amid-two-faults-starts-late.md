# A viewer who joins amid two faults starts late (open)

**Found by** sweeps of the simulator, in two of 120,000 seeds. ae1f77f5 fails both too.

| Faults | What happens |
|---|---|
| A source of whole groups slows just after the viewer joins, and the link slows as the edge asks the other | The first group after the fault comes about 0.25 s too late. |
| The standby has started its count afresh, and the main source stalls and drops a group | The edge starts on the standby's count, and leaves it when the main source is back. The first group comes after 3.7 s. |

**Cause.** Not traced further.

**Test.** `TestAViewerWhoJoinsAmidTwoFaultsStartsInTime` in `internal/check/sim` is marked as expected to fail.
