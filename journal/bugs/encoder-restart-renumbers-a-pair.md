# A quick restart of a pair's encoder ends every viewer's subscription

**Found by** an independent test of ingest.

**How it showed.** One ffmpeg sent SRT to two ingests, was killed, and was back in 2 s with lower timestamps. Neither ingest added an offset, and viewers got `renumbered`. The same happened if the encoder reached only one ingest at first.

**Cause.** A new connection kept the marks of the one that it replaced, and a silent source passes for live for about 8 s. So each publisher heard of a live partner with another feed, and kept its own timestamps.

**Fix.** A mark ends with its connection, and the record then says where the source stopped. A newcomer whose feed matches no partner's goes by the channel's clock. See [the design](../who-gives-way-in-a-pair.md).

**Test.** `TestAnEncoderThatRestartsAtOnceCostsOnlyTheGroupThatItCut` and `TestNumbersGoOnWhenARestartedEncoderReachesOnlyOneReceiverAtFirst` in `test/feeds`.

**Cost.** A source with an unrelated feed now has numbers near the channel's, so edges can play it without `renumbered`. The `misaligned` alarm is still raised. Edges fail back between sources with unlike shifts [only where an operator has ranked them](viewers-stay-on-a-costlier-source-with-another-clock.md) (`TestViewersDoNotFailBackToAnotherFeedThatIsNoCheaper`).

**Tried.** Clearing the marks alone does nothing for a partner that is silent and still connected.
