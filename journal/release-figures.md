# This release beside ae1f77f5 and the baseline

`bench/figures` ran on AMD EPYC virtual machines of 32 cores that ran nothing else, a fresh one for each section. The builds took turns, three runs each, and runs are listed in order. None was repeated.
ae1f77f5's relays had the newer build's load, library and judge, so these compare relays, not libraries. Hits are p99 in ms.

## What is worse than ae1f77f5

- Relays use about 7% more CPU on small meshes, and 4% more on 60 relays.
- A viewer on TLS takes 47-105 KB, against 31-44. The cause was not looked for.
- A busy core served 15% fewer on TLS at a0d9eab6, by the medians, and 3-4% fewer at the two builds before. Only at a0d9eab6 did the two have different cores and neighbours, so this is not settled.
- More viewers froze in `narrow-move` and `narrow-crowd`, where ae1f77f5 skipped groups instead. `starved-edge` was slower, and `lossy` breached P2 more often. By a0d9eab6, `narrow-crowd` and `lossy` were no worse.
- A full relay breached promises to a dead neighbour's viewers in one run of three, while its host withheld CPU. ae1f77f5 had no run as bad to compare, and nor had a0d9eab6.
- A gateway on 2 cores passed 9% less by the medians, with ranges that overlap.

## Small meshes and slow lines, at 80fb27ac

The host withheld 7% of the cores from ae1f77f5's first run, and at most 1% from the others. Promises held, and nobody froze or skipped, unless a row says so.

| Scenario | Figure | ae1f77f5 | 80fb27ac |
|---|---|---|---|
| `source` | Crash | 106, 88, 95 | 96, 85, 87 |
| | Silent | 226, 221, 222 | 219, 218, 210 |
| | Gray | 460, 457, 435 | 463, 421, 425 |
| `standby` | Crash | 22, 18, 18 | 19, 20, 16 |
| `ingress` | Silent | 52, 51, 53 | 50, 50, 48 |
| `transit` | Silent | 100, 109, 105 | 109, 109, 108 |
| `link-upstream` | Silent | 112, 93, 97 | 103, 96, 93 |
| `link-downstream` | Silent | 101, 102, 116 | 114, 116, 95 |
| `edge` | Own relay crashes | 247, 248, 249 | 247, 247, 246 |
| | Own relay silent | 341, 256, 253 | 252, 255, 255 |
| `site` | Silent | 211, 206, 212 | 198, 203, 204 |
| `mixed` | Gray | 422, 769, 515 | 748, 516, 756 |
| `last-resort` | Gray | 905, 902, 899 | 900, 899, 899 |
| `tight-links` | Untouched | 187, 450, 173 | 172, 172, 171 |
| `starved-edge` | Own relay silent | 588, 482, 565 | 778, 751, 736 |
| `starved-failover` | Own relay silent | 753, 740, 942 | 742, 741, 744 |
| `viewers` | Froze | 8, 8, 8 | 8, 8, 8 |
| `narrow-link` | Breaches of P2; froze | 2, 2, 2; 2, 2, 2 | 0, 0, 0; 4, 0, 4 |
| | Raw lateness | 24, 24, 24 | 123, 277, 104 |
| `early-fault` | Breaches of P2 | 20, 21, 20 | 20, 20, 20 |
| `lossy` | Breaches of P2 | 1, 0, 0 | 1, 1, 1 |
| `lossy-move` | Froze | 4, 3, 5 | 1, 1, 1 |
| `narrow` | Raw lateness | 1,276, 1,273, 1,277 | 1,281, 1,275, 1,273 |
| `narrow-move` | Skipped; froze | 24, 16, 23; 1, 2, 0 | 0, 0, 0; 7, 8, 6 |
| `narrow-crowd` | Skipped, each a breach; froze | 4, 0, 1; 4, 4, 3 | 0, 0, 0; 6, 6, 7 |
| `several-tracks` | Own relay silent | 587, 631, 593 | 572, 599, 567 |
| `fanout/lines` | Skipped | 3, 3, 2 | 1, 1, 1 |
| `rolling-restart` | Skipped, each a breach | 4, 227, 1,272; all void | 0, 0, 0; the first void |

`rolling-restart` had three cores, which was a mistake: they were overloaded. It now gets six.

## Capacity and fan-out, at 10a4a367

The host withheld 0%, 1% and 0% of the cores from ae1f77f5, and 5%, 3% and 0% from 10a4a367. Only a fifth of the cores were busy.

| | ae1f77f5 | 10a4a367 |
|---|---|---|
| Most viewers, TLS on 2 cores | 3,496, 3,679, 3,628 | 2,930, 3,695, 3,319 |
| Its breaches of P2 and P4; groups skipped | None | 1,050 and 1,017; 1,717, all in the first |
| Its memory, MB | 179, 169, 168 | 225, 267, 220 |
| Most viewers, QUIC on 1 core | 563, 455, 535 | 968, 921, 1,017 |
| Its breaches of P2 and P4; groups skipped | None | 69 and 55; 101, all in the first |
| Playing in `port-overload` | 248, 248, 246 | 242, 250, 251 |
| Froze in `port-crowd`; none did in the other two | 0, 2, 2 | 3, 2, 0 |
| Viewers a busy core: TLS, 1,600 | 3,273, 3,080, 3,208 | 3,121, 3,316, 3,047 |
| WebSocket, 900 | 2,345, 2,229, 2,376 | 1,920, 2,474, 2,105 |
| QUIC, 150 | 609, 558, 588 | 1,318, 1,690, 1,445 |
| QUIC, 300, of whom ae1f77f5 served 50-60% | 639, 545, 573 | 1,528, 1,739, 1,643 |
| WebTransport, 300; it served 53-66% | 709, 675, 630 | 1,702, 2,068, 1,610 |
| QUIC, 150 on 20 channels | 478, 489, 504 | 895, 1,153, 960 |
| WebTransport, the same | 576, 501, 464 | 1,025, 1,111, 1,000 |
| Lateness on QUIC at 80 ms and 1% loss | 724, 757, 750 | 620, 612, 616 |

## The burst and other costs, at 6868e663

The host withheld at most 3%. In `resubscribe-burst` every promise held, and nobody froze or skipped.

| | ae1f77f5 | 6868e663 |
|---|---|---|
| The host of 400 sources dies | 157, 229, 217 | 153, 135, 174 |
| Their ingress dies | 201, 220, 207 | 231, 198, 191 |
| A gateway dies | 153, 155, 161 | 130, 188, 134 |
| Untouched viewers | 73, 146, 106 | 60, 73, 59 |
| The relays' CPU, s | 1,460, 1,493, 1,506 | 1,549, 1,553, 1,528 |
| A gateway on 2 cores, Gbit/s | 16.2, 15.9, 15.1 | 14.2, 14.5, 15.7 |
| On 8 | 52.2, 48.4, 45.1 | 50.4, 49.0, 50.6 |
| A transit hop's p99, ms | 1.78, 1.90, 2.31 | 2.06, 4.20, 1.73 |
| Viewers a busy core: TLS, 1,600 | 3,368, 3,265, 3,646 | 3,216, 3,224, 3,395 |
| The bare loop beside it | 3,459, 3,350, 3,914 | 3,324, 3,459, 3,545 |
| nginx beside it | 1,557, 1,863, 2,000 | 1,805, 1,828, 1,760 |
| KB a viewer on TLS | 35, 33, 32 | 48, 88, 48 |
| A thin viewer: µs a group; KB | 117, 134, 132; 36.5 | 103, 100, 98; 20.0-20.5 |
| HLS, µs: a playlist | 70, 73, 84 | 46, 61, 55 |
| With a token each | 93, 84, 97 | 66, 70, 76 |
| 43 kB | 121, 137, 125 | 89, 95, 95 |
| 750 kB | 808, 874, 1,034 | 589, 696, 711 |

`bench/moves` has its own build's relay inside it, and ae1f77f5 has no ingest, so neither was compared. A time limit cut off `bench/moves` in two of these runs, and the manual has the earlier section's.

## The final build, a0d9eab6

The host withheld at most 2%. The baseline, 410d6b3, ran during ae1f77f5's turns, on other cores, and so did a0d9eab6's small drills. The baseline had its own drill and scenario file, because its relays disconnect today's library.

| | 410d6b3 | ae1f77f5 | a0d9eab6 |
|---|---|---|---|
| Viewers a busy core: TLS, 1,600 | 2,915, 2,723, 2,628 | 3,273, 3,152, 3,152 | 2,666, 2,680, 3,121; 48 groups missing in the second |
| Its KB a viewer | 42, 41, 39 | 40, 44, 39 | 104, 105, 72 |
| WebSocket, 900 | 2,500, 2,544, 2,162 | | 2,033, 2,068, 2,392 |
| QUIC, 150 | 560, 502, 466 | 648, 600, 526 | 1,538, 1,481, 1,538 |
| WebTransport, 150 | | 568, 563, 482 | 1,333, 1,463, 1,463 |
| QUIC, 300 | | | 1,454, 1,548, 1,538 |
| WebTransport, 300 | | | 1,348, 1,643, 1,726 |
| QUIC, 150 on 20 channels | | 528, 477, 415 | 1,038, 1,025, 1,052 |
| WebTransport, the same | | 504, 527, 365 | 967, 987, 956 |
| Lateness on QUIC at 80 ms and 1% loss | | 739, 744, 795 | 618, 630, 613 |
| Most viewers, TLS on 2 cores | | | 3,504, 3,779, 3,834 |
| Most viewers, QUIC on 1 core | | | 1,059, 1,045, 1,167 |
| Playing in `port-overload` | | | 248, 248, 245 |
| Froze in `port-crowd` | | | 0, 0, 1 |
| `source`: skipped; needless switches | 22, 22, 24; 30, 30, 36 | | None |
| Its crash | 2,000, for the skips | | 87, 105, 100 |
| Its silent faults | 181, 177, 176 | | 215, 220, 212 |
| Its gray faults | 247, 249, 253 | | 426, 421, 474 |
| Own relay silent: `starved-edge` | | | 695, 825, 784 |
| `starved-failover` | | | 737, 738, 944 |
| `several-tracks` | | | 497, 582, 611 |
| `lossy-move` | | | 938, 1,054, 1,111 |
| Froze: `lossy-move` | | | 1, 3, 4 |
| `narrow-move` | | | 7, 6, 6 |
| `narrow-crowd` | | | 0, 1, 0 |
| `viewers` | | | 8, 8, 8 |
| Breaches of P2: `lossy` | | | 0, 0, 1 |
| `early-fault` | | | 20, 21, 20 |
| Skipped in `fanout/lines` | | | 1, 1, 1 |

The QUIC server had to serve twice as many as ae1f77f5. By the medians it serves 2.6 times on one channel. On 20 it serves 2.18 times on QUIC and **1.92 on WebTransport**, where ae1f77f5 left some groups unserved in four runs of six.
`lossy-move` is worse than at 80fb27ac, where one viewer froze in each run and the hit was 823-842.

`one-machine` ran once, at a0d9eab6 alone, with 5% withheld. [The manual](measurements.md#60-relays-800-channels) has it.
