# Newcomers took HLS players' open files

**How it showed.** A region with a third of its viewers on HLS was offered more than its ports carry ([run AT](../region.md#runs)). Once the relays had 17,000 open files, those playing fell from 176,000 to 110,000, with 35,000 dials a second for good.

**Cause.** Between two requests a player's connection counted as idle. From 85% of its files, a relay closed two idle connections for each that came, the oldest first. Refused newcomers asked every second and players every two, so the players' went first. Nothing refused a new player for want of files.

**Fix.** A connection that has carried a playlist or a segment keeps its file for 12 s after each request. A new player is refused at the share of files at which any newcomer is. Only such a connection puts its address in the players' queue of handshakes, where any allowed request did, a refused one too.

| In the world, with files for about 1,000 of 1,400 | Played | Froze | Skipped | Dials a second |
|---|---|---|---|---|
| Before | 1,400, by turns | 89 | 32 | 500 |
| Now | 1,044 | 0 | 0 | 355, all of newcomers |

Closing refused newcomers' connections first was tried too. It can't help where files are the only limit, since nobody is then refused.

**Test.** `TestNewcomersTakeNoPlayersOpenFiles`.
