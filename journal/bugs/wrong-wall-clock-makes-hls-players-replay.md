# One relay's wrong wall clock makes HLS players replay

**Found by** a tester of the libraries and connectors.

This is fixed where both relays have had the same run of `hitless publish`, or different sources of a pair in Unix time. It is open otherwise.

**How it showed.** One relay's clock was 10 s fast, and nothing restarted. It gave players from the other relay numbers 2^40 higher. ffmpeg played five segments again when it was moved there.

**Cause.** A bookmark said when the timestamps were 0 by one relay's clock, and the other compared that with its own. The difference looked like a restart that it had missed.

**Fix.** Groups name their publisher's run, and a bookmark carries that name and its source's. A relay that has had the run places the player by it and by the timestamps, with no clock. The new fields come last, where older relays ignore them,
and a bookmark without them is read as before. Both ffmpeg players then had 1,250 pictures, and none twice.

**Test.** `TestAWrongWallClockMovesNoNumbers`, `TestAWrongWallClockPutsNoPlayerInTheWrongCount` and `TestBookmarksOfBothLayoutsWorkAtRelaysOfBoth` in `internal/session/hls`.

**Cost.** A new run gives new players a new bookmark, so a cache holds one more copy of each playlist.

**What is left.** A relay that never had the player's run still compares the clocks: it began to serve the channel after the publisher restarted, or the source states no run.
`TestAWrongWallClockMovesNoNumbersAtARelayThatNeverSawThePlayersRun` is marked as expected to fail.

**Why it must.** Take a source that restarts with timestamps that go on, and an issuing relay whose clock is 10 s slow. Then take one that restarts with timestamps 10 s back, and right clocks. The later relay has the same bookmark, groups and clock
in both. The first player needs the source's numbers and the second a leap, without which it stops. The relay leaps, since a replay is the smaller harm. The publisher's clock could be asked too, but in the second case it may be what went back.

**Closed since.** The bookmarks are gone, since [a playlist is a function of the groups](../hls.md#a-playlist-is-a-function-of-the-groups). The test is `TestAWrongWallClockChangesNothing`.
