# A rise in the round trip starves a QUIC viewer

**Found by** a review of viewers' sessions and the transports.

**How it showed.** On a line of 12.5 Mbit/s with no loss, the round trip went from 4 to 80 ms. The viewer skipped two groups, or got `unavailable`.

**Cause.** The window covers twice the least round trip and 25 ms, and the least was believed for 10 s. A window that is under one round trip measures a lower rate each time, which shrinks it again.

**Fix.** A packet that met no queue of the sender's own, and took longer than the window covers, sets the least round trip at once.

**Test.** `TestGroupsKeepTheirPaceWhenTheRoundTripRises` in `transport/bbr`. With real processes, six cases of such a rise had no skip.

**Cost.** A queue that somebody else has built can be taken for the path, until a quicker packet is seen. The window is then larger, and the pace is the same.
