# Shaka fails to load a short playlist of parts

**How it showed.** Shaka was among a relay's first HLS players, on `low.m3u8`. In 6 of 9 runs it asked for the URL `undefined`, and never played. I first blamed the channel's slate, but it also happened with none.

**Cause.** Where the index says nothing of captions, Shaka searches three segments for them as it loads. A relay that has just started may list two, and the first parts of a third, which has no URL yet.

**Fix.** An index of parts says `CLOSED-CAPTIONS=NONE` while the relay has three segments or fewer, and the channel has no captions. A player that joins in those seconds misses captions that begin later, until it reloads.

**Test.** `TestShakaIsNotLeftToSearchAnUnfinishedSegmentForCaptions`.
