# What a channel costs, and the QUIC server's gate

## The problem

With 150 viewers on 20 channels, [the server](quic-speed.md) served 1.84-2.2 times as many a core as ae1f77f5, where its gate asks for 2. Its longest gap under loss was 24 ms worse. Both still stand.

## Where the time goes

From `perf` on the relay's core, in `bench/fanout --cores 1 --viewers 150 --channels 20`. Attaching `perf` to the process instead doubles the scheduler's share.

| Share | What |
|---|---|
| 22% | Ingest, which is on WebSocket there. Each frame wakes an idle core, and the profile is flat. |
| 21% | Sealing, at about the speed of the cipher's own benchmark |
| 15% | `sendmsg`, of which half is the viewers' side of loopback |
| 9% | Acknowledgements |
| 8% | Copying a group into packets |
| 9% | Ticks and the scheduler |
| 4% | Returning memory to the system, and faulting it back |

## Changes

On a shared machine one build's CPU time varied by half between runs, so gains are counts over 8 s.

| Change | Its gain alone | Kept |
|---|---|---|
| Free memory is returned only if recent periods have not needed it. It had been returned every third period. | Page faults: 9,500 and 12,700 before; 700-5,800 in four runs after. By the profile that is 3% at most. | Yes |
| A burst that fills a system call keeps its remainder for the next. | `sendmsg` calls: 12,580 to 9,857 | No |
| Shards tick in step with the router. | Context switches: 7,085 to 6,589 | No |
| A full window stays shut until a burst fits. | None: 9,869 calls | No |
| A run's bytes are all copied before any is sealed. | None: 372 samples in the copy, against 345 | No |

The first three together, in five alternating runs, as viewers a busy core. Other tests overloaded the machine in the first three.

| Build | Runs | Groups missing, of 900 |
|---|---|---|
| With them | 954, 608, 1,049, 1,046, 1,406 | 22, 334, 24, 0, 0 |
| 80fb27ac | 833, 821, 837, 1,046, 1,011 | 0, 79, 0, 0, 0 |
| ae1f77f5 | 478, 532, 496, 548, 638 | 180, 0, 6, 0, 0 |

The missing groups may be noise. But with the second change a sender whose timer is late sends one burst where it sent 1.4, which could cause them. So the second and third are only in [channel-cost.patch](channel-cost.patch), until they have been tried on a core that is being withheld.

## The longest gap at 80 ms and 1% loss

`lossy.yaml` with only QUIC and WebTransport, on new seeds. Cells are means of each run's worst, in ms, with standard errors. Nobody froze.

| | 60 worlds: quic-go | Ours | 12 real runs: ae1f77f5 | Ours, with the patch |
|---|---|---|---|---|
| The longest gap, which is at the stall | 2,314 ± 8 | **2,345 ± 7** | 2,335 ± 23 | 2,356 ± 15 |
| Lateness at the stall | 807 ± 7 | 798 ± 6 | 818 ± 18 | 787 ± 14 |
| The gap at the crash | 2,102 ± 5 | 2,097 ± 3 | 2,122 ± 10 | 2,109 ± 5 |
| Lateness at the crash | 674 ± 6 | 624 ± 2 | 694 ± 19 | 620 ± 1 |

The difference is real, but the late group comes no later. It waits for the stall to be noticed and then for the line, whichever server sends it. The groups before it come 30-50 ms sooner. Holding every group that much longer would close the difference and help no viewer, so it was not done.

## Garbage from status reports

On an edge with 6,000 thin viewers and 800 channels, scraped every 15 s, over a third of the garbage described channels. Most came from listing every route and track to look for events. Cheaper listings would only have been made more often, since their rate follows their cost.

The observer now reads a digest, and lists only when that has changed. Listings also copy less. In one pair of 30 s profiles, all garbage fell from 280 to 245 MB, and the observer no longer showed. The scrapes' 45 MB remain: mostly Prometheus's series, and decoding health records.

## Not tried

Joins, parked connections and admission are [as they were](quic-speed.md#what-is-left).

One address could [fill the queue of handshakes](bugs/one-address-fills-the-handshake-queue.md), which was fixed later.
