# On QUIC, a group that was reset finishes after the next

**How it showed.** In two runs at [full size](../time-at-full-size.md), a few library viewers on stalled machines had two old groups finish on the wire with the newer first (P1). The library delivered neither. A stock viewer has no such guard.

**Cause.** The relay, as far as it could be reproduced. A group's FIN waits for the groups before it, but a group left that order as soon as it was reset for being late. If the reset was lost,
and the network let the next group overtake one of the old group's packets, the viewer finished both. That takes a loss and a reordering together, just as a group expires.

With packets in order, 8,000 random connections with stalls, losses, late readers and late closes showed no swap, so the recorder's places are sound. With a quarter of the packets up to 100 ms behind, one showed within 350.
Real processes that were stalled, with a third of their packets dropped, showed none in three runs, but loopback reorders nothing.

**Not confirmed.** Those runs' reports don't say in which places the groups ended, nor whether their machines reordered packets. The judge now prints the places. Its verdicts are as before.

**Fix.** A group whose FIN has been sent keeps its place until the viewer has its reset, and the packet with the next FIN repeats that reset. No group waits for it. The 8,000 connections then showed no swap with packets up to 1 s behind.

**Tests.** `TestAGroupThatWasResetDoesNotFinishAfterTheNext` and `TestASeriesFinishesInOrderAtAStalledViewer`.
