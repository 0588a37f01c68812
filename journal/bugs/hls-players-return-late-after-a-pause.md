# HLS players return late after their site's pause

**Found by** an independent test of overload, and again on four real edges.

**How it showed.** With [the valve](../valve.md), a site that is short of packets climbed out of a pause of 6 s. But its players took 22 to 28 s, where the promise is 10.

**Causes and fixes.** Packets were counted by kind in the virtual world. Times are until 99% play, over two or three seeds, and each row has those above it.

| Cause | Fix | With the presets | Without |
|---|---|---|---|
| | | 22 s | 18 s |
| hls.js dialled every 1.5 s, and ran out of pathways. | The preset waits 5 s after a third timeout, and goes on at its last pathway. | | |
| The links took 4 s to return, so playlists listed gaps, which Shaka waits out. | The relay is mute until they have. | 14, 14, 16 s | 14 s |
| Three dials from each player waited to be accepted, and took the files of sessions. | In a crowd, one that has waited 1.5 s is reset. | 12, 14 s | |
| Answers to closed connections brought three resets each. | They get none. The valve changed too. | 12, 10 s | |
| A refused hello brought another dial at once. [Each returning link sent 8 MB of padding.](a-links-padding-jams-a-small-port.md) | 100 hellos a core may wait, and the padding waits. Most of the gain is the second's. | 8, 8, 8 s | 12, 12, 16 s |
| A reload was held for up to 2.2 s, so its player dialled for its segments. | It is held once, and not while handshakes are rationed. | 8, 8, 8 s | 10, 8, 8 s |

On real processes it then took 8 s in four runs: two with the presets, one without, and one without `egress`. Four real edges with 80,000 viewers took 8 s, and 10 s without the presets.

**Tests.** `TestPlayersAreBackWithinTenSecondsOfSuchASitesPause`, in `check/world`; `TestDialsThatAPauseHasPiledUpAreResetOnlyInACrowd`; `TestAReloadAfterAPauseIsHeldOnceAtMost…`;
and in Chromium "hls.js with the preset waits out a pause of its whole site, with few requests".

**Cost.** A client whose dial waited out a crowded relay's pause must dial again, unless a source or a peer has come from its address. A playlist can be a segment stale while handshakes are rationed.

**What failed.**

- Turns of their own for players, at 50 to 200 a second, while the links were still down: slower, or dark for good.
- Answering every SYN: the same. Answering fewer gained nothing.
- Closing a resting connection after 1 or 2 s, and not 4: no gain.

**Left.** Shaka's timeouts can't change after a failure, since it copies its settings. It keeps its delay of 10 s, so after an outage it is the last to play.
After a pause of 16 s, or a restart of every edge, all clients need handshakes at once, and 99% play after 14 to 16 s.
