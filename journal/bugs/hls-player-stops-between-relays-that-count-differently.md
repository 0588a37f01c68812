# An HLS player stops between a relay that saw a discontinuity and one that missed it

**Found by** the author of the bookmarks, and the second case by a tester of the libraries and connectors.

This is open. Each case has a test in `internal/session/hls` that is marked as expected to fail.

| The player | What happens | Test |
|---|---|---|
| goes back from a relay that missed a restart to one that counted on | Its numbers fall by the leap. | `TestAPlayerMovesBackToARelayThatCountedOn` |
| has leapt once, and moves to a relay that missed a second restart within an hour of the first | It gets the same leap, so its numbers fall. | `TestAPlayerThatHasLeaptMovesOnAfterASecondRestartWithinTheHour` |
| moves from a relay that renumbered after a long group, whose source skipped no number | A number names another segment. `hitless publish` always skips them. | `TestAPlayerMovesToARelayThatMissedALongGroup` |

**Cause.** A player's playlist URL is fixed when it joins, so it cannot carry what happened later.

**Why the later relay cannot work out the count.** It has the bookmark and the present groups. Those are the same whether the source restarted once or twice in between, and however far its clock had drifted, and the other relay's numbers and
discontinuity sequence are not. A guess that is one out stops hls.js at once, where a leap lets it play on. After a long group, nothing at all shows that a number was added.

**What would fix the first.** A cache that a relay has [sent elsewhere during a cut](hls-viewers-stay-dark-at-a-relay-that-is-cut-off.md) gets a new count on its return, so it is spared. For other moves the relay cannot know where the player has been.
Every relay could leap at every restart, by the difference between the run's origin and the bookmark's. That needs no history. But each restart would then cut every player's playlist to one segment, which RFC 8216 forbids,
to help those who alternate between relays. It was not built. [The other designs](../hls.md#a-relay-that-missed-the-restart) keep the count in the mesh, which forgets it.

**What would help the second.** A leap grows with each hour by which the timestamps went back, and could grow with each minute. But each relay measures that for itself, and two that round it differently stop a player that alternates between them.
That would be 60 times as common, and an encoder's drift of 17 s a day would add to it. It was not built.

**Narrowed since.** No relay counts on: [a playlist is a function of the groups](../hls.md#a-playlist-is-a-function-of-the-groups), which `TestARelayThatMissedAnEventListsWhatOneThatSawItDoes` and `TestAPlayerMovesToARelayThatMissedALongGroup` show. If a source other than `hitless publish` counts again, a relay that saw it ends the playlist. One that didn't cannot know, and shows lower numbers. `TestAPlayerIsToldOfANewCountByARelayThatMissedIt` is marked as expected to fail.

**Narrowed again.** Every relay that saw the new count [lets the player go on](../hls.md#players-from-before-a-new-count). The playlist's URL has a number that the track had passed, so a relay that missed it ends the playlist, and that test passes.
It can't if the player joined in the old count's first 32 s, or once the new count has passed that number. ae1f77f5 let hls.js leap there instead: `TestAPlayerGoesOnAtARelayThatMissedANewCount` is marked as expected to fail.

**Considered again.** The URL now [states a publisher's period](../hls-periods.md). For a new count it would also need the origin, and the number at timestamp 0. Those don't fit in any part of `from` that an older relay keeps.

**Why more in the URL would not do.** Take two players with one URL. For one, the source counted again a minute after it joined, and for the other an hour after. Ten seconds later each comes to a relay that has just started, and which has the same groups in both cases.
They need numbers 1,770 apart. Only the wall clocks of two relays could tell them apart, and [a wrong one made players replay](wrong-wall-clock-makes-hls-players-replay.md). The end of the playlist is true for both.
