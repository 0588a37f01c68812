# A standby with its own timestamps forgets a break

**Found by** an independent test of the fixes. The last release loses the break at every relay.

**How it showed.** The standby's encoder had its own timestamps, and started during a break. Then the main source died. A relay that began to serve HLS after that listed no break, and gave its end another `ID` than the first relay did.

**Cause.** `runClock.adopt` takes up [only the breaks of a source with the same shift](hls-lists-the-break-of-another-feed.md). A second encoder of the same programme has another shift, as another feed does, so its source [does not restate the break](relays-list-a-break-differently.md).

**Fix.** From a partner with another shift, a source borrows the breaks that began before its own first picture, since its feed could not have shown those. It drops one that the partner has ended, if its own feed brings no end within 4 s.

**Test.** `TestABreakOutlastsAFailoverToAnEncoderWithOtherTimestamps` and `TestAStandbyWithAnotherFeedDropsABreakThatItsPartnerHasEnded` in `test/feeds`.

**Cost.** A source with another programme that starts in a break, and takes over in it, restates that break.
