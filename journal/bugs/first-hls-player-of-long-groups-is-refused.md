# The first HLS player of a channel with long groups is refused

**Found by** a tester with real encoders and players.

**How it showed.** With 10 s groups, the first `index.m3u8` on a relay that was not carrying the channel got 503 after 7 s.

**Cause.** The index offered only tracks that had a segment, and a request may wait 9 s at most.

**Fix.** If no track has a segment after 7 s, the index offers those that the edge has not given up on. The request for a playlist then waits for the rest of the group.

**Test.** `TestTheFirstPlayerOfLongGroupsIsNotRefused` in `internal/session/hls`, with 15 s groups.

**Cost.** Such a player's `BANDWIDTH` is the declared or the estimated one, and it has no bookmark.
