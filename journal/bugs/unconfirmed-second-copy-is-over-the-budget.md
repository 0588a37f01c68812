# A second copy that goes unconfirmed can reach a stock viewer past its budget

**Found by** the sweep of [the cursor](../cursor.md), in 7 of its first 30,000 seeds. The rule was the same before that rewrite.

After a fault early in a group, a viewer on TCP is spared the round trip that confirms the next one, if the promise to resume is at risk and its last group was quick enough.

**Fixed for streams** (6 of the 7). A stream's last group had been timed only by its last frames, so any line seemed quick. A stock stream's second copy is now always confirmed. Test: `TestAStockStreamsSecondCopyIsConfirmed`.

**Then for whole delivery.** A line that falls from four times the bitrate to under the bitrate, just at that group, brings it late: at the age of 4.26 s in seed 29524.
Confirming it always would add a round trip to every such failover, on lines that [resume late already](stock-viewer-on-a-slow-line-resumes-late.md).
Writing it in parts, as a long budget does, would catch most collapses without that.

**Both were built.** In virtual time, 32 stock viewers of 3 Mbit/s had 80 ms, and their source stalled as a group began. These are the breaches of P2:

| The line | As it is | Always confirmed | In parts |
|---|---|---|---|
| 12 Mbit/s | 0 | 0 | 0 |
| The same with 1% loss | 0 | 0 | 2 |
| 7 Mbit/s | 0 | 2 | 0 |

Confirming passes the marked test, and fails `TestAStockViewerSavesARoundTripWhenThePromiseToResumeIsAtRisk`. Each breaks a promise at one fault to keep another at two, so neither was kept at first.

**Fix.** Freshness wins where P2 and P3 conflict, so a stock viewer's second copy is now always confirmed. That costs the round trip, and the breaches of the table's last row.

**Test:** `TestAStockViewerWhoseLineCollapsesInAFailoverGetsNoOldGroup`, in `internal/session/cursor`.

**Since** [an end that TCP holds up aborts its connection](dropping-port-delivers-old-groups.md), this should take a proxy or a reader that slows, as those acknowledge at once. That was not run.
