# What the fixes since 9e1a9ae cost

The release 9e1a9ae and 14c768da, about 650 commits of fixes later, ran in turn on a 32-core AMD EPYC virtual machine that ran nothing else. Each had its own drill, library and scenario files.
[performance.md](../docs/performance.md) has the commands. Every run is listed, and none was repeated. Misses are in **bold**.

## Failover on a small mesh

23 drills, once each and six at a time. With one run each, a difference in a single drill may be chance. The host withheld 3% of the cores' time from the last nine drills and third capacity runs of 9e1a9ae, and 5% from those of 14c768da.

| | 9e1a9ae | 14c768da |
|---|---|---|
| Promises | Held | **P2 breached for 20 viewers** in `early-fault`, the [price of a fix](bugs/stock-viewer-on-a-slow-line-resumes-late.md) |
| Groups skipped, needless switches | 0, 0 | 0, 0 |
| Froze | **8** in `viewers`, **3** in `last-resort` | **8** in `viewers` |
| The relays' CPU in all, s | 2,420 | 2,482 |
| Hit p99 in ms: untouched | 71; `tight-links` **168** | 70; `tight-links` **164** |
| Planned | 89; `lossy` **299**, `last-resort` **674** | 86; `starved-edge` **115**, `lossy` **454**, `last-resort` **713** |
| Crash | 80; `lossy` **294**, `early-fault` **576**, `viewers` **865** | 99; `lossy` **363**, `early-fault` **588** |
| Silent | 229; `lossy` **551** | 230; `lossy` **761** |
| Gray | 526; `last-resort` **900** | 592; `mixed` **768**, `last-resort` **900** |
| Own relay crashes | 255 | 255 |
| Own relay is silent | 526; `starved-failover` **834** | 667; `starved-failover` **742** |

## Capacity

Three runs each. The three ports, TLS on 2 cores and QUIC on one ran at once, on separate cores. P1-P5 held in all, none was void, and nobody skipped.

| | 9e1a9ae | 14c768da |
|---|---|---|
| Admitted a core, TLS on 2 | 2,430, 2,250, 2,100 | **1,670, 1,780, 1,580** |
| Admitted a core, QUIC on 1 | 539, 496, 459 | 351, 440, 339 |
| Watching on a 1 Gbit/s port, `port-overload` | 250, 245, 254 | 256, 254, 247 |
| The same, `port-crowd` | 245, 241, 245 | 248, 257, 258 |
| Froze when every source died, `port` | 0, 0, 0 | 0, **2**, 0 |
| The same, `port-overload` | 0, 0, 0 | **2, 1**, 0 |
| The same, `port-crowd` | 0, 0, 0 | **1, 3, 3** |

- By the medians a core admits 26% fewer on TLS and 29% fewer on QUIC. A relay now fills its cores to 60%, and 9e1a9ae filled them to 79%.
- **The freezes on a port are new**: six runs of nine, against none. Their cause has not been found. The fuller port may add to them, but does not explain `port`, which has 233 viewers in both.

On WebSocket with 2 cores, in one run each, 9e1a9ae admitted all 2,100 a core that were offered, and 14c768da 1,680. Promises held, and nobody skipped or froze.

## Large meshes

One run each. The share of the cores' time that the host withheld differed so much that only `region-ports` compares the builds.

| Scenario | 9e1a9ae | 14c768da |
|---|---|---|
| `region-small` | **Void**, 5% withheld. **978 breaches of P2, 983 groups skipped, 7,450 froze** | 0.1% withheld. Held, none skipped, **1,740 froze** |
| `one-machine` | **Void**, 6% withheld. **765 breaches of P2 and 126 of P4, 1,049 groups skipped, 220 froze** | **Void**, 13% withheld. **5 breaches of P1 and 117 of P2, 755 groups skipped, 362 froze** |
| `region-ports` | Held, none skipped, **4 froze**; 1 viewer was refused | Held, none skipped or froze; **1,016 were refused** at first or for good, and 12% fewer groups were delivered |

The counts leave out what was set aside. The first breach of P1 was two groups in the wrong order on the wire of a QUIC viewer, after its site was cut off.
A late process [cannot tell that order exactly](../docs/drills.md#when-the-load-runs-late), but the judge did not set these aside, and they have not been explained.

## Fan-out

At its default sizes, `bench/fanout` offers a new relay on 2 cores 2,600 viewers on TLS, or 1,600 on WebSocket. 9e1a9ae served all of them in three runs.
**14c768da left some out in all three, so the benchmark fails.** In the two runs whose figures were kept, 542 and 722 got nothing on TLS, and 289 and 567 on WebSocket, after refusals as `overloaded` and with the cores at most a third busy. That matches the limit on the cores' time for whole groups, which a fix lowered from 0.9 s to 0.6 s of each 2 s, or 30%. The benchmark's defaults have since been lowered to fit it.

So both builds ran again with fewer viewers, which gives lower figures for each core on TCP. Cells are the median (range) of three runs.

| | 9e1a9ae | 14c768da |
|---|---|---|
| Viewers a busy core: 1,600 on TLS | 2,677 (2,514-2,831) | 2,670 (2,632-2,889); **47, 71** and 0 got nothing |
| nginx with 1,600, in the same runs | 1,426 (1,382-1,461) | 1,433 (1,287-1,602) |
| 900 on WebSocket | 2,130 (1,884-2,337) | 2,105 (2,068-2,400) |
| 300 on QUIC | 668 (554-710) | 784 (636-789); 147 refusals in each warm-up, against none |
| A transit hop's p99, ms | 1.86 (1.82-**3.54**) | **2.12** (1.89-**2.27**) |
| Its Gbit/s a core | 2.50 (2.30-2.52) | 2.23 (2.10-2.36) |
| A gateway on 2 cores, Gbit/s | 13.9 and 16.0 | 15.0 (13.4-15.0) |
| On 8 cores | 43.1 and 45.5 | 45.9 (42.7-46.6) |

The first gateway run of 9e1a9ae was cut short by a time limit. Sending costs what it did, within these ranges. A transit relay passes about a tenth less for each core, with ranges that just overlap.
What the fixes cost is chiefly admission: a relay lets fewer viewers in.
