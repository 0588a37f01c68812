# One lost packet costs a stock viewer a group (fixed; two in a row still can)

**Found by** running other seeds of two tests in virtual time. CI ran one of each.

**How it showed.** Stock viewers on TCP missed groups with no fault. On a line of 1.6 times the bitrate, 200 ms and 0.1% loss, some joiners then stayed dark for good (P4).

**Cause.** Traces of each packet showed five.

1. The ping that confirms a group, its answer, or a grant of credit was lost with nothing behind it. TCP then waited for a timeout.
2. A lost end was repaired in time, and the connection was aborted before that could be acknowledged.
3. An end was chased only in its last 650 ms, though two timeouts take three round trips more. A lost repair was not chased.
4. Slow start overflowed the line's queue at the end of every padding. The wait for the repair counted eight times over, so the line seemed too slow for ever.
5. A lost echo made the line seem so fast that a group began with no time to finish.

**Fix.**

1. A write that has used a quarter of its time, and waits for the peer, sends a ping every half round trip (`qmux/prod.go`).
2. A connection that is repairing may wait for that repair's answer. The margin that [had been fitted to one seed](slow-host-gives-stock-viewers-stale-groups.md) is gone.
3. The chase allows for the round trip, and lasts while a repair would be in time. A joiner's first group must leave time for one.
4. Padding is timed halfway too, and after a loss its first half counts.
5. An echo counts for no more than the padding's two halves leave for it.

The line is also [padded while it is idle](stock-joiner-on-a-tight-line-skips.md).

| | Runs with a missed group, before | After |
|---|---|---|
| That line, 8 viewers | 15 of 40 | 3 of 100 |
| `lines/early-fault`, 40 viewers | 3 of 28 | 1 of 42 |

**Left.** Padding that ran into a group's time could still let that group begin with no time for its answer, and no longer does. The other misses that were traced on that line took two losses, one after the other, at a group's end. That line has 340 ms to spare, and each repair takes 200.
In `lines/early-fault` they were aborts for an end that went unacknowledged, several of them at a joiner's first group.

**Tried.** With no bound on the pings, a port that was short of packets delivered 15 groups instead of over 100. Each is now earned by 16 KiB of the stream, so small groups have none.

**Cost.** Two or three pings and answers for each group, on lines of 20 ms or more that take over a quarter of the time left. A joiner on a long line starts more often with the next group.

**Tests.** `TestALostPacketCostsAStockViewerNoLaterGroup` runs 16 seeds, and `TestLossAloneCostsNoGroupOnTheWorstLineOfTheTargets` eight. Both are marked for what is left, up to one seed in eight. The first also runs its original seed with no mark.
