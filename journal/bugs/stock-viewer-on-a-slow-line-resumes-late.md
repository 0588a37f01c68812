# A stock viewer on a slow line resumes late after a fault early in a group

**Found by** the developer who was fixing a related bug.

**Open.** It is the price of [keeping unfinished groups from stock viewers](stock-viewer-reads-a-group-that-is-withdrawn.md).

**The arithmetic.** Nothing may go before the group is whole. So playback resumes after the rest of the group, the standby's lag and its way to the edge, the line's time for a group, and half a round trip.
For a fault at the start of a 2 s group, a lag of 450 ms, and a line of four times the bitrate and 80 ms, that is 2 + 0.45 + 0.5 + 0.04 = 2.99 s before the way through the mesh or any loss.
Such viewers were seen to resume after 3.05 s. At 1% loss a group takes up to 1.4 s, which gives 3.9 s. The excess shrinks by as much as the fault is later in the group. No group is skipped.

**No relay can do better**, while a stock viewer is sent no byte of a group that is not whole.

1. P2's clock stops at a whole group that ended after the fault. Groups before the one that was cut have been delivered, and P1 forbids them twice. Later ones end a period later. So it is the cut group, from the standby.
2. None of the main source's bytes can count towards it, since the sources' bytes differ and P1 forbids mixing them. Sending them early would gain nothing even if it were allowed.
3. The standby's copy is whole at the edge no sooner than the period plus its lag after the group's start, and only then may its first byte go.
4. All of its bytes must then cross the line, and a relay does not transcode.

So a fault `p` into a group is resumed no sooner than `period - p + lag + period / ratio + rtt / 2`, where `ratio` is the line's rate over the bitrate. With 2 s groups, `p` = 0, a lag of 500 ms and 80 ms, that is over 3 s for any ratio under 4.35, with no loss and no time in the mesh.
The marked tests have no lag, and lines of 1.4 and 1.45 times the bitrate: 3.43 s and 3.38 s. Groups of 1 s keep the promise at a ratio of 1 or more, by the same sum.

**A line-up does not help.** The sum has no guessed term: it already takes the failover itself to cost no time.

**What was considered.** The round trip before the FIN is already saved in this case (`needsConfirming`). Quicker repair of loss was [tried, and was worse](../lossy-lines.md#stock-viewers-on-tcp).
On QUIC, all but a stream's first byte could go early, and the player could read none of it until that came. But those are bytes of an unfinished group all the same, quic-go cannot send them so, and QMux on TCP has no such gap.

**Tests**, marked as expected to fail: `TestAStockViewerOnASlowLineResumesWithinThreeSecondsAndDoesNotFreeze` and `TestALossThatDoublesTheLinesTimeDoesNotBreakThePromiseToResume/stock`, in `internal/session/send`;
and `go test ./test/promises -faults -run TestPromises/slow-lines`, in which any other breach still fails. `scenarios/lines/early-fault.yaml` shows it in a drill.
