# An edge that is cut off goes on saying `ended` after the source has returned

**Found by** the check of the promises from outside. 2a4d492 has it too.

**How it showed.** A lone source finished. An edge lost its last link 8 s later, and the source then started again. Viewers who asked that edge were told `ended` until its links were back, where `unavailable` would have been true.

**Cause.** A track kept its `ended` for as long as anybody held it, and newcomers shared that. A Go viewer goes on asking, an HLS request holds it for 40 s, and so did newcomers who came under 3 s apart.
An edge with no such holder said `unavailable` from 4 s after the end.

**Fix.** The splicer tells its sink when the end has lapsed: when a first viewer would no longer be told of it (`updateLapse`). A request that is made after that is treated as on a track that is unavailable.
One that was made before still gets its last groups and `ended`, and the libraries give no second signal.

HLS has no requests that last, so a newcomer can't be told from a player that is reloading. A relay that sees the whole mesh knows that the channel is still over, and keeps its `EXT-X-ENDLIST`.
One that misses part of it answers 503 for playlists, and 403 to a cache that can try another, from two target durations or 4 s after the end, whichever is longer. Segments are still served.

**Tests.** `TestANewcomerToAnEndedTrackIsToldWhatItsFirstViewerWouldBe` in `internal/core`, `TestOnlyThoseWhoAskedBeforeAnEndLapsedAreToldOfIt` in `internal/session/fanout`, and `TestARelayThatIsCutOffDoesNotRepeatAnOldEnd` in `internal/session/hls`.
`go test ./test/promises -faults -run TestSequences/returns-behind-a-cut` had 588 findings, and has none.

**Cost.** With no fault too, one who asks over 4 s after the end now waits for the next programme, whoever else is at its relay. While any relay is missing, an HLS player that has not reloaded in the time above gets 503 and not the end.

**Second fix.** For those 4 s, an edge that was cut off just after the end still said `ended`, for the sake of viewers whose relay had died. The libraries now say that they have been watching, so only they are told (`TestAnEdgeThatIsCutOffJustAfterAnEndDoesNotRepeatIt` in `internal/core`).
A stock client or an older library whose relay dies just after the end gets `unavailable`.

**Third fix.** HLS still repeated the end for two target durations. But only a new player asks for the index, so a relay that is cut off refuses that from the moment of the end (`TestANewPlayerAtARelayThatHasJustBeenCutOffGetsNoOldEnd`).
A player that starts on a track's own playlist can't be told from one that reloads it.

**Not tried.** Making the whole track unavailable after 4 s. That would take the end from a slow viewer, and from HLS players of long groups, with no fault at all.

**HLS, just after the cut heals.** [The recorded check](../recorded-check.md) had a new player get the old programme with its end, 0.4 s after the relay had turned to the source that was back (seed 98111). While a source is connected, a request for a programme that ended some time ago now waits up to 7 s for the next. `TestANewPlayerIsNotGivenAnOldEndOnceASourceIsBack` has that.
