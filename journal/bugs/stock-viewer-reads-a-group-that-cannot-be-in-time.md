# A stock viewer reads part of a group that could not have been in time

**How it showed.** With no fault, 5 of 20 stock joiners on QUIC, at four times the bitrate and 80 ms, read 10 to 50 frames of their first group and then a reset. At twice the bitrate it was 8 of 20.
In virtual time a stock viewer on any transport also read a group that had been held up for longer than its line could make good.

**Found by** a tester who read the fix for [groups that are withdrawn](stock-viewer-reads-a-group-that-is-withdrawn.md).

**Cause.** The newest group was always taken to be worth a try. Padding times only a line on TCP, and only until it has carried a group.

**Fix.** A stock joiner on QUIC waits for the next group if the latest has under five eighths of a period left of its budget. If its session has had a large group, twice that one's pace is enough.
A group that was held up is not opened if the best that the line has done would be too late (`viewer/untried.go`). None of the same 40 joiners then read a part.

**Tests.** `TestAStockJoinerOnQUICIsSentNoPartOfAGroupThatIsTooOldForItsLine` and `TestAStockViewerIsSentNoPartOfALateGroupThatItsLineCannotBring`, in `internal/session/send`.
`TestAStockViewerOnQUICWhoseLineHasBeenQuickChangesChannelAtOnce` is ordinary use.

**Cost.** More stock joiners on QUIC wait for the next group, however quick their line: with a lone source, 15 of 20 where it was 7, and for up to 1.5 s. One who names a start group is still sent it untried.
A late group is skipped on a line that has become faster since its last group.
