# A stock viewer is disconnected when its round trip rises

**Found by** an independent test of the fixes.

**How it showed.** Stock viewers on TLS have lines of four times the bitrate that lose nothing. The round trip rises from 20 ms to 300 or 500 ms, and stays there.
The relay aborted 28 of 30 connections with no signal (P4), though the viewers kept reading. dcde4000 aborted none, and served no stale group. Both skip groups.
At 500 ms, the viewers got no group after reconnecting.

**Cause.** By reading: `expiry.ackedBy` in `internal/transport/qmux/expiry.go` allows an end two of the connection's *least* round trips and 50 ms, or until its expiry. An end that arrives in time, in the budget's last round trip, can't be acknowledged by then.
This is the cost of [keeping TCP from resending a stale end](slow-host-gives-stock-viewers-stale-groups.md), but here no packet is lost and the relay is not overloaded.

**Fix.** An end gets the present round trip, unless the connection has lost a packet since the last end was checked. At 300 ms, none of 12 was then aborted.

**Left.** A viewer whose round trip rises while it loses packets can still be aborted.

**Tests.** `TestARisenRoundTripDoesNotAbortAStockViewer` and `TestARoundTripThatHasRisenAbortsNoConnectionThatHasStoppedLosing`, in `internal/transport/qmux`.
