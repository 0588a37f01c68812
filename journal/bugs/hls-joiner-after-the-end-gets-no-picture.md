# An HLS player that joins just after the end gets no picture

**Found by** [the recorded check](../recorded-check.md#the-last-seeds), in seeds 6219 and 7304, both of which repeat.

**How it showed.** A player joined 2 s after a channel had ended, and had no playlist for 11.3 and 11.9 s.

**A wrong guess.** The index and the playlist may each wait 9 s, so the wait seemed to be their sum. A log of the requests showed that each was answered at once: the index had only the sound, and the player kept asking.

**Cause.** Nobody had been taking the sound, so the joiner's index started that track, and it brought the last 16 s. Any group after `EXT-X-ENDLIST` was taken for the channel's return. That emptied the picture's playlist, and nothing filled it again.

**Fix.** A group from before the end belongs to the programme that ended. The sum of the two waits could happen too, if a source connected late in the first and sent nothing. An index whose time runs out before a track has had its own is now refused.

**Tests.** `TestAJoinerJustAfterTheEndDoesNotStartAnotherProgramme` and `TestAJoinerHasOneClockForItsIndexAndItsPlaylist`, in `internal/session/hls`.
