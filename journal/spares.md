# Spare connections

**Problem.** When a crowded relay dies, its viewers' handshakes take longer than a player's margin. With 15,000 movers on 60 machines the hit p99 was 1,010 ms for a crash
and 1,250 for a pause, and 1,441 viewers froze. [Cheaper handshakes](moves.md) saved only a quarter of the CPU, and [no policy of dialling](client-library.md#a-crowd-on-one-machine) makes them quicker.

| Option | Outcome |
|---|---|
| No spare | The misses above. |
| Every viewer keeps one | Built, as `Spare`. It doubles the connections of every relay, though a few hundred movers are in time without. |
| A relay with 500 viewers advises its own to keep one | Chosen. The advice rides in each group's notice, and the dials are spread over 10 s. |

[Successors](successors.md) have since replaced this design. At full density spares [lost](site.md#spares-lose-at-full-density), so the advice stopped at 1,000 viewers a core.

## What they give

`scenarios/faults/crowd.yaml`, with its count, its fault and `spare: false` varied: one relay's viewers, a fifth on QUIC, move to five neighbours, 80 ms from the sources.
Relays and viewers shared six cores of an AMD EPYC VM. The first round (seed 0) had a quieter machine. In the second (seed 2) other work ran on those cores,
and the crowded relay needed over a third more CPU for the same 6,500 viewers. Hits are p99 / max in ms.

| Movers | Fault, and target | Round | With spares | Without |
|---|---|---|---|---|
| 3,000 | Crash, 500 / 900 | 1 | 270 / 270 | Void. Max 1,262; 372 freezes, no skip |
| | | 2 | 295 / 305 | Void. 5,343 skips |
| | Pause, 700 / 950 | 1 | 393 / 393 | Void. 2,294 skips |
| | | 2 | 485 / 502 | Void. 8,516 skips |
| 6,500 | Crash | 1 | 315 / 317 | Void. 16,755 skips |
| | | 2 | **1,505 / 1,758; 457 viewers froze** | |
| | Pause | 1 | 685 / 771 | Void. 17,262 skips |
| | | 2 | **Void. 16,934 skips** | |
| 9,000 | Crash; pause | 2 | **Both void. 24,503 and 24,744 skips** | |

Nobody froze or skipped where a cell has only hits. A run is void when the viewers' own process falls behind, here under its half of the handshakes, and its counts include what was set aside.
Real viewers bring their own processors, so the last column overstates the harm. On 32 cores, 3,000 movers without spares had a p99 of 345-370 for a crash and 665-690 for a pause,
and 6,500 had 585-680 for a crash. That was a larger mesh, so it compares only roughly. [scale.md](scale.md) has the one run of 15,000 movers with spares.

## What they cost

| In round 1 | With spares | Without |
|---|---|---|
| Most spares on one neighbour, of 3,000; of 6,500 | 968; 2,141 | |
| The crowded relay's memory, with 3,000; with 6,500 | 165-168 MB; 339-340 MB | 165-170 MB; 339 MB |
| The median relay's peak memory, with 3,000 | 51-52 MB | 63-92 MB, in the handshakes |
| Lateness p99 away from faults, with 3,000 | 12-13 ms | 12 ms |

A spare costs its relay a handshake, a session and, on TCP, an open file. After a move its viewer makes another, so the handshakes are put off and not saved.

They must never keep a viewer out. A relay refuses them whenever it would refuse a newcomer, and closes them for new clients once three quarters of its files or sessions are taken.
At first only sessions were counted, which missed the files of HLS and of handshakes, and the CPU: keep-alives on QUIC could have taken all that admission leaves to viewers.
A core now keeps at most 7,500 on TLS, or 1,500 on QUIC. The library keeps none at an older relay, which would not close it.

**Still open.** A spare that is slow to answer is treated like any other relay: after 200 ms (700 after a crash) the viewer dials more, since the spare may share the fault. When it is slow because
everybody is moving, those dials bring the handshakes back. In round 2 the crash under 6,500 viewers drew 3,240 of them. Longer patience would cost every viewer of a site that goes silent, and was not tried.
