# Four URLs take all of a relay's memory for HLS

**Found by** a review of the design.

**How it showed.** One viewer reloaded four playlists whose URLs stated periods of 13 to 16 s. Every other channel's playlist fell to one segment, and a new channel got 503. The four also shut out real players of an earlier period.

**Cause.** Each stated period had an edition with its own copy of 13 such segments. At the limit, the relay evicted from whichever track had just had a group.

**Fix.** An edition holds no media. A segment that is cut, joined or shifted borrows its group's samples, and a request makes only the boxes that go before them. An edition that a URL asks for lists only what the track holds anyway, so it is a function of the groups and the URL. The idlest of eight gives up its place, and is made again the same.
At the limit, a track that began while there was room keeps its playlist, and those that filled the memory give way.

**Not built.** A cache of made segments, bounded in bytes. Slow readers would each have kept an evicted copy, or else shut real players out of it.

**Cost.** A relay that missed a change of period answers 410 if it holds under four of the player's segments: over 6.5 s for groups of 2 s, or 3.25 s for groups of 1 s. A borrowed picture is written a frame at a time.

**Test.** `TestPeriodsInURLsMakeARelayHoldNoMoreMedia`, `TestAPlayerOfAnotherPeriodGetsTheSameWhateverOthersAskFor` and `TestTracksThatFillTheMemoryTakeNothingFromAnEarlierPlaylist`.
