# A stock viewer reads most of a group that is then withdrawn

**Found by** the check of the promises from outside.

**How it showed.** The main source died early in a group, and the standby 2 s later. A stock player on a line of four times the bitrate read 42 to 48 of 50 frames, and then a reset.
With no fault at all, a stock joiner on a slow line read an eighth of its first group, and then a reset.

**Cause.** The head start sent a group before it was whole, to viewers who show frames as they come. A joiner's line was timed with the first eighth of a real group.

**Fix.** Only a viewer that takes notices, or has `ahead=1` or `delivery=stream`, is sent a part of a group that may not follow. Any other's line is timed with QMux PADDING frames,
and a group that would be late is not opened (`viewer/padding.go`, `qmux/pad.go`). On a tight line the padding can itself make the group late, so its result then stands for the next.

**Tests.** `TestAStockViewerIsSentNothingOfAGroupWhoseStandbyFailsToo` and `TestAStockJoinerIsSentNoPartOfAGroupThatItsLineCannotCarry`, in `internal/session/send`.

**Cost.** [Stock viewers on slow lines can resume late](stock-viewer-on-a-slow-line-resumes-late.md). A stock viewer on TCP is sent an eighth of a group more when it joins and after a lost group,
which makes that group later by an eighth of its time on the line. @moq/qmux 0.3.3 parses 96 KB of padding in 13 to 29 ms under Node. Padding is part of the protocol from draft 01; draft 00 is not timed, as before.

**What is left.** A whole group that the relay means to finish is still reset if the line then fails to carry it within the budget, since P3 allows nothing else. [Two cases that could be foreseen](stock-viewer-reads-a-group-that-cannot-be-in-time.md) are mended.

**Not built.** Padding on a stream of no subscription is stopped by @moq/net, and @moq/qmux never credits such bytes to its window.
