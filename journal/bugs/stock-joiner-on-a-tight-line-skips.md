# A stock viewer on a tight line skips its first groups

**Found by** the check of the promises from outside, as about one group in 100 with no fault.

**How it shows.** Eight stock viewers on TLS have lines of 1.3 times the bitrate and 80 ms. In each of four seeds in virtual time, four or five skipped. In the seed that was read, all seven skips came within 10 s of joining, with four signals, and none in the next 100 s.

**Cause.** It is not traced. The padding that [times a joiner's line](stock-viewer-reads-a-group-that-is-withdrawn.md) takes an eighth of a group, which such a line can't spare.

**Open.** No fix has been tried. `TestViewersOnPoorLinesAreUnharmed/stock-joiners` is expected to fail.
