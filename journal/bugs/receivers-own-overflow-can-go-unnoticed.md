# A receiver's own overflow could go unnoticed

**Found by** a review of the known bugs.

**Cause.** On raw UDP only MPEG-TS's counters showed a loss, and they miss one of a multiple of 16 packets. A publisher that is held up overflows its own socket, and loses many.

**Fix.** Linux says with each datagram how many the socket has dropped, and that is now taken as RTP's numbers are.

**Test.** `TestWhatTheSocketDropsCountsAsLost` in `internal/clients/ingest`.

**What is left.** A loss of that size in the network still leaves no trace.
