# A whole group is reset as `cut`, and sent again, for a fault in the next

**Found by** a review of viewers' sessions and the transports.

**How it showed.** On a port that was 78% full, a source crashed 40 ms into a group. 67 of 78 viewers were sent the group before all over again, and the worst hit was 613 ms.

**Cause.** An attempt at a group was taken to have become whole only if no later one had been cut.

**Fix.** The track remembers the last attempt that became whole. It costs nothing.

**Test.** `TestAWholeGroupIsNotCutForAFaultInTheNext`, in `internal/session/send`.
