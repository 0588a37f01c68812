# Two lost packets swap groups on QUIC

**Found by** a second review of the transports and HLS.

**How it showed.** After a backlog and two chosen losses, a stock viewer had group 2 whole 90 ms before group 1.

**Cause.** A backlog's FINs are set together, to share one packet. A repair went first, and left room for only some of them. That packet was lost, and the next was not.
A batch of over about 200 was split with no repair at all.

**Fix.** A batch is set only when the connection is about to make a packet, and no stream has a repair waiting. At most 48 FINs are on their way in batches,
so they also fit one packet when they are repaired.

**Test.** `TestABacklogFinishesInOrderWhenTwoPacketsAreLost` in `transport/quic/server`. Each of its three cases fails without the fix.
A wider search, of 21,491 choices of one or two lost packets in backlogs of 3 to 300 groups, found no swap.

**Cost.** A backlog passes 48 groups in a round trip, where it passed all. It reads two more private fields of quic-go.

**What failed.** Looking only at the repairs of streams in a series. Setting the batch when quic-go asks about the window, since it may then be held by the pace and find a loss first.
