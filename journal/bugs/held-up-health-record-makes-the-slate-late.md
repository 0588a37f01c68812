# A health record that was held up made the slate late for minutes

**Found by** an independent test of the core. A busy link's control connection lost packets for 1.5 s as a source started. The slate at the far relay then ran 1.7 s late until the next record, which can be 10 minutes away (P2, P3).

**Cause.** A record was dated by its arrival, less its age when it was sent. The channel's timeline is reckoned from that date.

**Fix.** Heartbeats share the control connection, and bear their sender's clock. An advert was sent no later than the heartbeat behind it, so it was held up for at least as long. The receiver adds that to the ages of its health records. Nothing new is sent, so it works with any peer.

**Left.** The correction falls short by up to the time between heartbeats, and is missed if the next one is not read with the advert. A wait in the router's own queue is not counted.

**Test.** `TestASlateKeepsTimeThoughWordOfItsChannelWasHeldUp` in `test/feeds`.
