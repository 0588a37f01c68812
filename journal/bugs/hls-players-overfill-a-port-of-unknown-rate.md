# HLS players overfill a port of unknown rate

**How it showed.** A site without `egress` was offered twice what its ports carry, two thirds of it HLS. It seated 870 where about 700 fit, fell to 500, and stayed there with 370 dials a second. A region on real machines [collapsed too](newcomers-take-players-open-files.md), and was also short of files.

**Cause.** Only sends to moq-lite viewers were probes, and only those on TCP time a queue. A relay with few of those took its port of 24 Mbit/s for 44 to 60, and one with only HLS players never found a limit. Once the port was full all probes fared alike. Tuned players then timed out and dialled again, which kept it full. A player's load also left out its headers, a tenth of a thin channel's bits.

**Fix.** Without `egress`, segments on TCP are probes. Each answer counts for 500 bytes more than its body.

Each cell has the viewers who froze, and the groups that were skipped, in the world. Channels are of 46 kbit/s unless the row says otherwise.

| Offered about twice what fits | Before | Probes | Probes and headers |
|---|---|---|---|
| Two ports of 24 Mbit/s, 67% HLS, 60 s | 836 and 2,474 by 44 s | 4, 0, 0, 0 froze; no skip | 1, 0, 0, 0 froze; no skip |
| The same, all HLS | 1,342 and 8,514; 1,353 and 8,673 | None, and 701 played | |
| 2,000 who come in 15 s | | 2 froze | 4, 0, 0, 0 froze; no skip |
| Two ports of 60 Mbit/s | | None, and 1,787 played | |
| 200 Mbit/s, channels of 2 Mbit/s, all HLS | 176 and 862 | | None, twice |
| 12 Mbit/s with `egress`, all HLS | | 8 and 0 froze | None, twice, and 4% fewer groups |

Players on slow and lossy lines of their own, behind a large port, were not refused.

**What failed.**
- Probing with `egress` too. A rush's playlists and handshakes overran the pace, and probes found 18.3 Mbit/s for 19. Newcomers may count on only 60% of a small rate that was found, so 43 were seated for 70.
- The guess that held reloads or the players' queue of handshakes had made it worse. With enough files, c38dba24 has neither and collapses alike: 828 and 770 froze.
- The guess that refused newcomers' handshakes fill the port. With `egress` set, the same crowd harmed nobody.

**What stays.** Steered movers are [refused](../hls-seats.md) once the rate that was found is full. Without `egress` nothing keeps room for them, so those skip when one of two full edges crashes, and all suffer if the rate was found too high. No rate under 5 Mbit/s is believed, so a port of 3 Mbit/s collapses as before, and holds with `egress`. When a trial raises the rate too far, dozens who were waiting start at once, and a few of them freeze.

**Tests.** `TestHLSPlayersDoNotOverfillAPortOfUnknownRate` and `TestTheHeadersOfSmallAnswersTakeRoom`. `TestHLSPlayersNeedNoEgress` is marked.
