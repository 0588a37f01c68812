# A second copy that goes unconfirmed can reach a stock viewer past its budget

**Found by** the sweep of [the cursor](../cursor.md), in 7 of its first 30,000 seeds. The rule was the same before that rewrite.

After a fault early in a group, a viewer on TCP is spared the round trip that confirms the next one, if the promise to resume is at risk and its last group was quick enough.

**Fixed for streams** (6 of the 7). A stream's last group had been timed only by its last frames, so any line seemed quick. A stock stream's second copy is now always confirmed. Test: `TestAStockStreamsSecondCopyIsConfirmed`.

**Open for whole delivery.** A line that falls from four times the bitrate to under the bitrate, just at that group, brings it late: at the age of 4.26 s in seed 29524.
Confirming it always would add a round trip to every such failover, on lines that [resume late already](stock-viewer-on-a-slow-line-resumes-late.md).
Writing it in parts, as a long budget does, would catch most collapses without that. It was not tried on lossy lines.

**Test**, marked as expected to fail: `TestAStockViewerWhoseLineCollapsesInAFailoverGetsNoOldGroup`, in `internal/session/cursor`.

**Since** [an end that TCP holds up aborts its connection](dropping-port-delivers-old-groups.md), this should take a proxy or a reader that slows, as those acknowledge at once. That was not run.
