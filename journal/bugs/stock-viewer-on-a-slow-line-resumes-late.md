# A stock viewer on a slow line resumes late after a fault early in a group

**Found by** the developer who was fixing a related bug.

**Open.** It is the price of [keeping unfinished groups from stock viewers](stock-viewer-reads-a-group-that-is-withdrawn.md).

**The arithmetic.** Nothing may go before the group is whole. So playback resumes after the rest of the group, the standby's lag and its way to the edge, the line's time for a group, and half a round trip.
For a fault at the start of a 2 s group, a lag of 450 ms, and a line of four times the bitrate and 80 ms, that is 2 + 0.45 + 0.5 + 0.04 = 2.99 s before the way through the mesh or any loss.
Such viewers were seen to resume after 3.05 s. At 1% loss a group takes up to 1.4 s, which gives 3.9 s. The excess shrinks by as much as the fault is later in the group. No group is skipped.

**What could win the time back.** The round trip before the FIN is already saved in this case (`hurries`). Quicker repair of loss was [tried, and was worse](../lossy-lines.md#stock-viewers-on-tcp).
Neither touches the sum above, whose terms are the source's and the line's. Only bytes that go early shorten it, and a stock player would show those.

**Tests**, marked as expected to fail: `TestAStockViewerOnASlowLineResumesWithinThreeSecondsAndDoesNotFreeze` and `TestALossThatDoublesTheLinesTimeDoesNotBreakThePromiseToResume/stock`, in `internal/session/viewer`;
and `go test ./test/promises -faults -run TestPromises/slow-lines`, in which any other breach still fails. `scenarios/lines/early-fault.yaml` shows it in a drill.
