# A playlist's start goes back after a short one

**Found by** [the recorded check](../recorded-check.md#the-changes-after-c7859fc5), in seeds 3006 and 3009.

This is fixed for a player that joined at the short playlist, and open for one that moved there.

**How it showed.** A relay restarted, and a moq-lite viewer came just before the HLS player, so its playlist [was short](hls-player-gets-404-at-a-relay-with-other-viewers.md). It restarted again within 10 s, and listed six segments. The media sequence fell by 3 in one run, and by 1 in the other. Two relays behind a balancer can do the same.

**Cause.** A playlist began with the oldest of the last six segments that its relay had, and no relay knows what a player has seen.

**Fix.** An index that is written beside a short playlist puts its first number in the links, as `joined`. No relay lists anything before that. This is the case of seed 3009.

**Test.** `TestAPlaylistThatBeganShortStartsNoEarlierAtAnotherRelay`, in `internal/session/hls`.

**Cost.** Such a player's URLs differ from those of later ones, so a cache keeps one more copy of each playlist.

**Open.** In seed 3006 the player's URL was older than both restarts. That playlist [would now be whole](hls-player-gets-404-at-a-relay-with-other-viewers.md), but one can still be short for 12 s after a lone source's ingress restarted, or behind an older relay. The second relay gets the same request from a player that has seen the short playlist and from one that is behind and needs the older segments. So only the short relay could prevent it, by listing gaps for what it lacks.
`TestAPlaylistStartsNoEarlierAfterAVisitToAShortOne` is expected to fail.

**Tried.** Playlists with one or two real segments were rewritten on their way to Chromium. A player that had been playing went on with each. But a new one can get its index from one relay and a playlist from another.
The table has the pictures that a new player showed in 20 s, of 600, in two or three runs a cell, on a busy machine.

| Before the first real segment | hls.js | Shaka |
|---|---|---|
| **Nothing, as it is** | 590, 607 | 576, 596 |
| Gaps | 0, 0 | 481, 541 |
| Gaps of 1 ms | 0, 0 | 303, 360 |
| Gaps, and `EXT-X-START` after them | 596, 602 | 477, 536 |
| The same, where only the sound is short | 0, 0, 0 | 484, 521, 481 |
| Nothing, where only the sound is short | 599, 383, 599 | 576, 531, 474 |

A player that never starts is worse than a sequence that falls, so no gaps were added.
