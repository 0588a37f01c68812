# HLS viewers behind a cache stay dark while its relay is cut off

**Found by** a tester of the libraries and connectors.

**How it showed.** nginx had the recipe's two relays. The first one's link was cut, and hls.js stopped for the whole 40 s, though the second was healthy. When the first was paused instead, hls.js froze for 7 s.

**Cause.** A relay that is cut off lists gaps with 200, as in an outage of the sources, so the cache had nothing to go by. And a relay may hold a request for 9 s, so the cache had to give a paused one 10 s.

**Fix.** A cache that sends `Hitless-Failover: try` is answered within 1 s, so the recipe waits only 2 s. The answer is 403 if the relay misses part of the mesh and is not getting the channel, and 504 if the file is just not ready.
If no relay serves the file, the cache asks again with `insist`, and gets what it always did. Players and other caches send no such header, and see no change. Three more things were needed:

- The second relay lacked a segment, which cost 2.5 s. The ingress had cut its cache back to 4 s as soon as the first relay's link went down. It now waits 5 s.
- A player that had lived through a restart stalled for 15 s on its way back, since its numbers fell. A relay whose cache went elsewhere now starts a new count for it, as one that had crashed would. That count also has no gaps.
- When a source returns, the second relay could have its first group a moment before the first relay, and take the players for one reload. It now needs two segments.

hls.js then missed no picture in a cut of 25 s, or in a pause. One that had lived through a restart stalled for 2 s.

**Test.** `decline_test.go` in `internal/session/hls`, `TestAnIngressKeepsGroupsAWhileForTheViewersOfARequesterThatHasLeft` in `internal/core/feed`, and "nginx asks the backup when its relay is cut off or paused" in `test/interop/cdn.test.ts`.

**Cost.** A request that takes over 1 s is made twice, and one for a channel that is dark everywhere three times while a relay is missing. A relay that takes 2 s to answer loses the cache for 10 s.
So does an older relay with a channel that nobody was watching, so the relays must be upgraded before the recipe. A cut now moves players, who can meet the [other limits of a move](../../docs/hls.md#when-the-players-relay-goes).

| Option | Why not |
|---|---|
| 503 to any request with `Via` | A cache with one relay, or with all of them cut off, would hand players errors for gaps. nginx also counts a 503 against the whole relay, and would move or refuse its other channels. |
| Fail `/readyz` | A relay that is cut off may have a source of its own, and the last two relays of a mesh would both be taken out. |

**With no cache.** A steered hls.js leaves at the first gap, but Shaka leaves a relay only if a request fails, so all stayed dark. A browser's first round of pathways now has `wait=never`. A relay that has lost the channel and all its neighbours answers those playlists with 503, for 8 s. If it was the neighbours that died, the player comes back to gaps, as before. Native players are not given it, since they may give up.

In six seeds of `hls/edge-cut-off` there were then up to 5 freezes among about 100 players. Since [a reload waits for a segment that is due](../hls-viewers.md#a-reload-that-just-misses-a-segment), 16 seeds have none. Real hls.js and Shaka, whose requests were given that answer, moved with no freeze on both kinds of playlist. `TestARelayThatHasLostAllOthersSendsSteeredPlayersAwayForAWhile` has the rule.
