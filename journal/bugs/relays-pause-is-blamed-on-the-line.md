# A short pause of the relay is blamed on the viewer's line

**Found by** a second review of the transports and HLS.

**How it showed.** An edge was paused for 3 to 4.6 s while it sent a group. On waking it told 51 of 64 stock viewers on QUIC `unavailable`, though it had a fresh group.

**Cause.** The line's pace was timed from a write before the pause. And acknowledgements that had waited out the pause made the round trip seem 3 to 4 s, half of which came off the budget.

**Fix.** The hub's heartbeat notes a pause of 500 ms or more. No pace is taken across one, and for 10 s the round trip is held to the earlier figure or twice the least. None of 32 such viewers then had a signal.

**Test.** `TestTheRelaysOwnPauseIsNotBlamedOnAStockViewersLine`, in `internal/session/send`.

**Cost.** Just after a pause, a line that has really collapsed gets its signal after 8 s, not 6.
