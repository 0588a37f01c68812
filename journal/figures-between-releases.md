# Figures of the builds from 9e1a9ae to 80fb27ac

[performance.md](../docs/performance.md) had these until one build was measured throughout. Each names its build. Hits are in ms, and misses are in **bold**.

## Failover on a small mesh

At 14c768da, `hitless drill` ran 23 scenarios from `scenarios/faults/`, `scenarios/lines/` and `rolling-restart.yaml`. They had 3 to 12 relays, and ran six at a time on 32 cores.
None of 320,315 groups was skipped. On slow lines, **P2 was breached for 20 stock viewers**, which is a [known issue](bugs/stock-viewer-on-a-slow-line-resumes-late.md), and **8 viewers froze**.

| Fault | Worst hit p99 | Except in these scenarios | Target |
|---|---|---|---|
| Untouched viewers | 70 | `tight-links` **164** | 100 |
| Planned | 86 | `starved-edge` **115**, `lossy` **454**, `last-resort` **713** | 100 |
| A source or an upstream relay crashes | 99 | `lossy` **363**, `early-fault` **588** | 150 |
| Silent | 230 | `lossy` **761** | 250 |
| Gray | 592 | `mixed` **768**, `last-resort` **900** | 600 |
| The viewer's own relay crashes | 255 | | 500 |
| The viewer's own relay is silent or cut off | 667 | `starved-failover` **742** | 700 |

## 60 relays, 800 channels

These ran on one idle 32-core machine, with five regions 80 ms apart and synthetic 5 KB groups.

**The faults of the reference deployment, with 10,000 viewers.** `hitless drill scenarios/scale/one-machine.yaml` at 3663a5d4, once.
P1-P5 held, nobody skipped, and no switch was needless. **2 viewers froze**, when their site was cut off.

| Fault | Hit p99 | Target |
|---|---|---|
| The hottest source is killed | 52 | 150 |
| A host with 400 active sources is killed | **195** | 150 |
| 400 sources stall for 15 s | 222 | 250 |
| 40 sources flap | 54 | 150 |
| An ingress, a transit relay or an edge crashes; the worst | **181** | 150 |
| Its own viewers | 405 | 500 |
| One of those pauses; the worst | 233 | 250 |
| Its own viewers | 573 | 700 |
| An edge drains | 57 | 100 |
| A site is cut off | **415** | 250 |
| Its own viewers | **1,104** | 700 |
| Untouched viewers, and each fault's undoing | 61, but **372** at most | 100; 250 at most |

**400 channels fail at once, with 6,800 viewers.** `scenarios/scale/resubscribe-burst.yaml` at 4d6d306, three times. P1-P5 held, and nobody froze or skipped.
The hit p99 was 118-**178** when the sources' host died, **169-186** for their ingress, and 99-134 for a gateway, against a target of 150.

## Routing and health

These are from 9e1a9ae. The first two rows ran in virtual time, which ignores CPU and bandwidth.

| What | Result | Target | Command |
|---|---|---|---|
| 60 relays: a cold start; a death cleared everywhere; state a relay | 84-100 ms; 44-84 ms; 1.4-1.5 MB | 2 s; 500 ms; 5 MB | `go run ./bench/routes` |
| The same for 500 relays | 116-122 ms; 44-100 ms; 18.1 MB | 5 s; 500 ms; 64 MB | With `-relays 500 -regions 20 -channels 10000 -planners 10` |
| 400 unwatched standbys hang, until a relay two hops away lists them | 7.0-7.1 s | 15 s | `go test ./test/e2e -run AnyRelayKnows -v -pairs 800` |
| A channel's first viewer, 80 ms from its sources, worst | 0.78-0.90 s | 2.2 s | `hitless drill scenarios/fanout/unwatched.yaml` |

## Viewers' and sources' lines

At 9e1a9ae, `bench/lines` ran 24 drills between two machines, with six 3 Mbit/s viewers and failing sources. Every promise held, and nobody skipped or froze.
The worst line had 80 ms RTT and 1% loss each way. Its raw lateness at p99 was:

| ms | TLS | WebSocket | QUIC | WebTransport |
|---|---|---|---|---|
| Library | 340 | 395 | 219 | 222 |
| Stock | 1,190 | 1,020 | 455 | 355 |

**A slow uplink.** `go test ./test/promises -run NarrowUplinks -faults` has ten lone 3 Mbit/s sources, on uplinks of 1.5 times that. In [three runs](uplink.md), a drain of their relay cost no group, and a crash or a pause cost 0 to 3 in all. No promise was broken there, or in one partition at e51aae6f.

## Gateways and transit

Three runs each on a 32-core machine, over loopback, at 9e1a9ae unless the row says otherwise.

| What | Command | Result | Target |
|---|---|---|---|
| A gateway's output to 12 peers, in 3 Mbit/s channels; at 14c768da | `go run ./bench/gateway` | 13.4-15.0 Gbit/s on 2 cores; 42.7-46.6 on 8, which is 1,190-1,290 channels | |
| From 2 to 8 cores; at 14c768da | the same | **76-80%** of linear | 85% |
| A transit hop with 800 such channels on 2 cores; at 14c768da | `bench/fanout --subjects transit --channels 800 --warmup 7` | p50 0.24-0.29 ms, p99 1.9-**2.3** ms; 2.1-2.4 Gbit/s a core | 2 ms |
| 8,000 sources die at once: the latest group of 200 other channels on the same links | `go test ./internal/relay -run - -bench MassDeath -benchtime 1x` | 54, 90 and **185** ms | 100 ms |
| The 8,000 channels themselves, p99 | the same | 64, 116 and **166** ms | 150 ms |
| The same with a session for each source and viewer, p99 | `hitless drill scenarios/scale/mass-death.yaml` | **440-845** ms, with nobody frozen or skipping | 150 ms |

With `GOMEMLIMIT=900MiB`, `scenarios/scale/long-budgets.yaml` (30 s budgets on 100 channels) keeps every relay under 820 MB, and nobody skips.

## Fan-out

`bench/fanout` sends 3 Mbit/s in whole 2 s groups over loopback, and counts kernel time. The server has 2 cores of an idle machine. Cells show the median and range of three runs, at 9e1a9ae unless stated.

| Subject | Viewers per busy core | KB per viewer |
|---|---|---|
| hitless, TLS; 1,600 viewers, at 14c768da | 2,670 (2,632-2,889) | 36-40 |
| nginx, HTTPS; 1,600 viewers, in the same runs | 1,433 (1,287-1,602) | 21-47 |
| hitless, secure WebSocket with a stock client's windows; 900 viewers, at 14c768da | 2,105 (2,068-2,400) | 34 |
| A bare TLS write loop, the limit | 3,893 (3,752-4,036) | 14-15 |
| moq-relay 0.17.10, secure WebSocket | 230 (214-260) | 277-283 |

On TLS, hitless serves 1.9 times as many as nginx. moq-relay forwards frame by frame, which costs more than whole groups. These figures measure CPU cost, and a relay [admits fewer](#capacity): **up to 71** of the 1,600 on TLS were not served.

**QUIC and WebTransport,** at 85115216. `bench/fanout --cores 1 --viewers N`, three runs in turn with ae1f77f5, four at a time. Each QUIC viewer has a line of 100 Mbit/s and 20 ms, and acknowledges about as often as Chromium.

| Viewers per busy core; the target is 2,100 | Offered | 85115216 | ae1f77f5 |
|---|---|---|---|
| QUIC | 300 | **1,678** (1,509-1,818) | 718 (613-726) |
| WebTransport | 300 | **1,714** (1,371-1,904) | 538 (506-591) |
| QUIC, 20 channels, whose ingest counts too | 300 | **1,325** (1,311-1,454) | 459 (436-595) |
| WebTransport, 20 channels | 300 | **1,311** (1,052-1,490) | 405 (401-453) |
| QUIC, 20 channels | 150 | **991** (839-1,121) | 448 (448-609) |
| QUIC | 500 | **1,769** (1,485-1,800) | |
| A bare QUIC loop, the limit | 500 | 2,597 (2,439-2,816) | |
| nginx, HTTPS on TCP | 500 | 1,724 (1,449-1,724) | |
| moq-relay 0.17.10, QUIC | 150 | 240 (170-246) | |

ae1f77f5 served only 36-73% of 300 viewers, and 85115216 served 88-100% of 500. Memory per viewer fell from 273-362 KB to 72-74 KB.
On a 12 Mbit/s line with 80 ms RTT and 1% loss, lateness at p99 fell from 722-742 ms to 615-623 ms.

| Cost | QUIC | WebTransport | TLS | Target | Command |
|---|---|---|---|---|---|
| CPU for a join, ms | **0.77-0.88** | **0.90-1.16** | 0.69-0.89 | 0.5 on QUIC, 0.8 on WebTransport | `go run ./bench/moves -cores N` |
| Heap and stacks for a spare connection, KB | **12** | **15** | 13 | 10 on QUIC | The same |

A viewer of 20 kbit/s, with 36% of 6,000 on QUIC, takes 97-98 µs a group and 20 KB of heap and stacks (`bench/thin`, at 648d045b). For 25,000 that is **1.2 cores**, against a target of 1.

**Low latency,** at f55058c9. Viewers per busy core, in four or five runs on one core of a busy machine.

| `--subjects` | Whole groups | A buffer of 300 ms |
|---|---|---|
| `tls-ahead,tls-low`; 500 viewers | 2,777-3,100 | 1,801-2,083 |
| `webtransport,webtransport-low`; 100 | 1,038-1,194 | 624-740 |

**HLS,** after ae1f77f5. `bench/hls/run.sh`: CPU for each request on TLS, with one core and 32 connections, in three to five runs on a busy machine.

| µs | hitless | nginx | nginx on HTTP/2 |
|---|---|---|---|
| A playlist | 40-51 | 24-29 | 23-27 |
| One with each player's token | 53-63 | | |
| A segment of 43 kB | 62-85 | 53-69 | 88-104 |
| A segment of 750 to 910 kB (nginx: 750) | 642-876 | 652-789 | 1,018-1,137 |

## Capacity

These runs have library viewers of aligned 3 Mbit/s channels, 40% of them on one channel, and default settings. Raw lateness includes the [hold](../docs/capacity.md#deliveries).

**Bandwidth.** At 14c768da, `port.yaml`, `port-overload.yaml` and `port-crowd.yaml` in `scenarios/fanout/` ran three times each on a busy machine. The network was shaped to 1 Gbit/s, and `egress` was not set.
Viewers filled 70-77% of it, with a raw lateness of 0.8 s at p99. Every promise held and nobody skipped, but **up to 3 of about 250 froze** when every source died at a group's end.

At 9e1a9ae, harder faults kept the promises but cost some viewers a group. If every source died and every standby was ahead, **3-24 of 233** skipped at 70% of the bandwidth, **41 of 247** when it was full, and **7-82%** when the CPU was full. If every source stalled, **22-38 of 233** skipped.

**CPU.** `bench/capacity CORES TRANSPORT VIEWERS MOVERS` applies the same faults on loopback, and then adds a dead neighbour's viewers. It ran three times at 14c768da, on a busy 32-core machine.

| Transport, cores | Offered, movers | Admitted per core | Target | Outcome | Memory |
|---|---|---|---|---|---|
| TLS, 2 | 5,000, 350 | **1,670, 1,780, 1,580** | 2,000 | Held; nobody skipped or froze | 0.18 GB |
| WebSocket, 2; one run, on 16 cores of an idle machine | 4,200, 350 | 1,680 | | Held; nobody skipped or froze | 0.17 GB |
| QUIC, 1; at 85115216, on an idle machine | 1,900, 130 | **1,182, 1,147** and 1,228, movers included | 1,200 | Held; nobody skipped or froze | 0.19-0.23 GB |

Raw lateness was 0.14-0.24 s at p50 and 0.64-0.78 s at p99.

**Slow lines.** In `scenarios/fanout/lines.yaml` at 9e1a9ae, nobody skipped or froze. Median raw lateness was 1.5 s on a line of 1.3 times the bitrate, 1.0 s at twice, and 8 ms at ten times. On the slowest, a stall's hit was **255-259**.

**Crowds** at one relay have only [older figures](third-release-figures.md#crowds-before-successors), with several misses. `bench/pinned-drill` measures them.

## Ingest

`go run ./bench/ingest` sends 6 Mbit/s at 25 fps over unencrypted SRT. It ran on loopback on a busy machine, with a build after ae1f77f5.
The delay, in ms, runs from a frame's last packet to a streaming viewer, less SRT's 120 ms. The targets are 5%, 10 MB and 50 ms.

| Receiver | Feeds | Share of a core, each | MB, each | Delay p50, p99 |
|---|---|---|---|---|
| ffmpeg, `hitless mend` and `hitless publish`, encoding the sound again | 1 | 18-21% | 129-137 | 87, 141 |
| `hitless publish --input` | 1 | 4.4% | **20** | 9, 29 |
| `hitless ingest` | 1 | 4.1-4.4% | **20.5** | 9, 29-37 |
| `hitless ingest` | 50 | 2.7% | 5.2 | 12, 32 |
| `hitless ingest` | 200 | 2.4% | 4.7 | 10, 26 |

No run lost a group, but 200 feeds do on an overloaded machine, so give an ingest its own cores. Each process has a fixed cost of 14 MB.
