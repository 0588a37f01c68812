# A stock viewer on a tight line skips its first groups

**Found by** the check of the promises from outside, as about one group in 100 with no fault.

**How it shows.** Eight stock viewers on TLS have lines of 1.3 times the bitrate and 80 ms. In each of four seeds in virtual time, four or five skipped. In the seed that was read, all seven skips came within 10 s of joining, with four signals, and none in the next 100 s.

**Cause.** Such a line has no time for a group and for the padding that [times it](stock-viewer-reads-a-group-that-is-withdrawn.md). Three things then kept it padding.

1. Only the latest padding counted, and a stall of 65 ms in it counts eight times over.
2. A first padding that began too late to finish measured nothing.
3. BBR's pause to measure the round trip costs such a line a group about every 10 s. The next two were each sent behind padding, and so were lost too, and the viewer was told `unavailable`.

**Fix.** The quickest padding counts. None begins with under four round trips left. After one lost group, a line that is known to carry a group but not both goes without.

| A line of 1.3 times, at 80 ms | Before | After |
|---|---|---|
| Virtual time, 1 Mbit/s: seeds of 24 with a breach | 24 | 1 |
| Real processes, 1 Mbit/s: viewers of 16 who skipped | 2, 2, 0 | 0, 0, 1 |
| The same: breaches of P4 | 8, 7, 0 | None |
| Real processes, 3 Mbit/s: viewers who skipped | 11, 8, 11 | 15, 11, 11 |
| The same: groups delivered | 105, 137, 112 | 134, 138, 136 |
| The same: breaches of P4 | 30, 6, 24 | None |

The builds ran side by side on a busy machine. The first row has only the first two changes.

**Cost.** A line that slows a little can have a second group reset part-way.

**At 3 Mbit/s** slow start still made the first paddings seem too slow, and each cost a group. In virtual time such viewers got nothing at all.
The line is now padded as soon as it is idle, up to twice before each group, so that the group has all of its budget. [A loss in the padding](one-lost-packet-costs-a-stock-viewer-a-group.md) no longer counts against it.
Of 14 seeds, none then missed a group, against all. At 1 Mbit/s none of 28 did, against 4.

**Open.** BBR's pause, which the virtual network leaves out, can still cost such a line a group.

**Tests.** `TestAStockViewerOnATightLineLosesOneGroupToAHiccup`, and `TestViewersOnPoorLinesAreUnharmed/stock-joiners` and `stock-joiners-at-3M`.
