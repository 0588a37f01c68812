# 9e1a9ae beside earlier builds

These are the comparisons that [performance.md](../docs/performance.md) had at 9e1a9ae, the third release. The second is 80e6d1b, and the tag `baseline` is the first commit that lost no group in a failover.

## 60 relays, 800 channels

On one otherwise idle 32-core machine, with five regions 80 ms apart through proxies, and synthetic 5 KB groups. Cells are the hit p99 of three runs, made in turn with the older build,
each under its own drill. None was void. [one-machine.md](one-machine.md) has the rest of each run.

**The faults of the reference deployment, with 10,000 viewers.** `hitless drill scenarios/scale/one-machine.yaml` at a80294d, which keeps the machine 80% busy.
P1-P5 held in each run, nobody skipped, and no switch was needless. **0, 2 and 24 viewers froze**, all when their site was cut off, against 1, 0 and 0 with the second release.
The relays used **20% more CPU** than the second release's, and sent each other 1% more bytes.

| Fault | Hit p99 | Second release | Target |
|---|---|---|---|
| The hottest source is killed | 133, 42, 81 | 76, 124, 118 | 150 |
| A host with 400 active sources is killed | **185, 220**, 135 | **171**, 121, 124 | 150 |
| 400 sources stall for 15 s | 216, 219, 215 | 231, 215, 220 | 250 |
| 40 sources flap | 44, 43, 32 | 54, 34, 32 | 150 |
| An ingress, a transit relay or an edge crashes; the worst | 144, 139, 141 | 150, 144, **172** | 150 |
| Its own viewers | 391, 388, 392 | 475, 381, 413 | 500 |
| One of those pauses; the worst | 235, 232, 236 | 234, 234, 234 | 250 |
| Its own viewers | 665, 656, **793** | 688, 661, 675 | 700 |
| An edge drains | 51, 40, 39 | 78, 38, 25 | 100 |
| A site is cut off | 218, 233, **695** | **305**, 206, 204 | 250 |
| Its own viewers | **867, 1,051, 1,429** | **849, 1,141, 724** | 700 |
| Untouched viewers, and each fault's undoing | 85, 50, **240** | 96, **101**, 71 | 100 |

**400 channels fail at once, with 6,800 viewers.** `hitless drill scenarios/scale/resubscribe-burst.yaml` at 4d6d306. P1-P5 held in each run, and nobody froze or skipped.
No switch was needless, against 147-393 with `baseline`. The relays used 13% less CPU than `baseline`'s, and sent each other 11% fewer bytes.

| Fault | Hit p99 | `baseline` | Target |
|---|---|---|---|
| A host with 400 active sources dies | 131, 118, **178** | 137, 125, **185** | 150 |
| Their ingress dies | **169, 176, 186** | **161, 176, 171** | 150 |
| A gateway dies | 111, 134, 99 | **152, 191, 151** | 150 |
| The viewers of those two relays | 331, 335, 355 | 376, 370, 370 | 500 |
| Untouched viewers, and each fault's undoing | 59, 46, 58 | **207, 186, 129** | 100 |

## Full density on one machine

The third release met that density on one 32-core machine only. The first model runs as its file says, and the second with `hitless drill`. [crowded-pause.md](crowded-pause.md) says what each leaves out.

| Scenario in `scenarios/scale/` | Runs | Promises | Groups skipped | Froze when a relay paused |
|---|---|---|---|---|
| `region-small`: 50,000 viewers on 8 relays of 2 cores | Three, all **void** | **P2 breached for 101, 6 and 4 viewers** | 0, **6** and 0, of 3.8 million | **400-2,800** of its 6,500; a crash froze **0-400** and a drain **0-3,300** |
| `region-ports`: 6,000 viewers on 12 relays, with bursts of 0.8 s | One | Held | 0 | **12** of its 500 |

## Fan-out

`bench/fanout`: 3 Mbit/s in whole 2 s groups on loopback, kernel time counted, every byte checked. The server has 2 cores of an otherwise idle 32-core machine.
Cells are the median (range) of three runs, in turn with the second release, which was given more viewers on TCP. moq-relay ran in a separate set of three.

| Subject | Viewers a busy core | Second release | KB a viewer |
|---|---|---|---|
| A bare TLS write loop, the limit | 3,893 (3,752-4,036) | 4,225 (4,102-4,255) | 14-15 |
| hitless, TLS | 3,165 (2,756-3,277) | 3,204 (2,803-3,715) | 31-35 |
| hitless, secure WebSocket with a stock client's windows | 2,442 (2,253-2,580) | 2,539 (2,338-2,913) | 30-33 |
| hitless, QUIC | 709 (646-796) | 643 (546-722) | 176-188 |
| hitless, WebTransport | 700 (669-778) | 623 (577-632) | 265-270 |
| nginx 1.22, HTTPS | 1,919 (1,534-2,148) | | 17 |
| moq-relay 0.17.10, secure WebSocket | 230 (214-260) | | 277-283 |
| moq-relay, QUIC, with a worker for each core | 273 (257-278) | | 227-234 |

On the same transport that is **1.6** times nginx, and 10 times moq-relay on WebSocket and 2.6 on QUIC. moq-relay forwards frame by frame, which costs more than whole groups.
Offered to a relay that has just started, on a busy machine, 2,600 TLS viewers at once got in within 8 s in both of two runs. Of 1,600 on WebSocket, **196 were refused** in one.

## Capacity

At 70% of a 1 Gbit/s port, when one source failed, the second release breached P2 and froze all 233 viewers. The third froze none.

**Lines.** `scenarios/fanout/lines.yaml`: 20 viewers, a crash and a stall at ten positions. Cells are skipped, froze, and raw lateness p50.

| Line, times the bitrate | Sent ahead | The second release's whole delivery |
|---|---|---|
| 1.3 | 0, 0, 1.5 s; a stall's hit is **255-259** | 0 or 1, 0, 1.5 s; P2 breached in two runs of five |
| 2 | 0, 0, 1.0 s | 0, 0, 1.0 s; P2 breached in three of three |
| 10 | 0, 0, 8 ms | 0, 0, 0.2 s |

**Thin channels.** `bench/thin`: 6,000 viewers of 20 kbit/s on 2 cores, 36% on QUIC, and 200 channels. Three runs on an otherwise idle machine, in turn with the second release; promises held in each.

| For each viewer and 2 s group | Third release | Second release |
|---|---|---|
| CPU, µs | 120-127 | 135-143 |
| Sends, out and in; a run of packets counts once | 1.23 and 1.26 | 1.23 and 1.26 |
| Garbage, KB | 1.7 | 4.0 |
| Heap and stacks for each viewer, KB | 34 | 33 |

## Crowds, before successors

These left the manual when admission, spare connections and the sender were replaced. They are of 9e1a9ae unless they name a build.

Two [models of a region's density](crowded-pause.md) ran on one 32-core machine at 14c768da, and kept P1-P5 with no skip. In `region-small`, 50,000 viewers on 8 relays of 2 cores,
**1,740 froze** and the hits were **285-1,010**. In `region-ports`, 6,000 viewers on 12 relays with bursts of 0.8 s, nobody froze. [journal/scale.md](scale.md) has other runs.

**Crowds.** `bench/pinned-drill CORES scenarios/fanout/NAME.yaml`. Nobody skipped or froze, and P1-P5 held but where it says.

| Scenario | The edge's cores | Raw lateness p99 | Also |
|---|---|---|---|
| `overload`: 7,000 are offered; at 3d44251 | 2 | | 2,623 were admitted. **Joins missed their targets**, at up to 3.5 s |
| `dead-neighbour`: 750 move onto 3,000; at 94c2765 | 2 | | All were admitted. The others' hit p99 was **247** ms. An earlier run was **void** |
| `not-reading`: a tenth of 3,000 | 2 | 0.81 s | The slowest join took **3.1 s** |
| `join-storm`, four runs | 1 | 0.42-0.46 s | |
| `flash-crowd`: 11,000 viewers | 3 | 0.64 s | **Void** |

On QUIC, **P2 was breached in one of five runs on a busy machine**, where a full relay refused 9 of 45 movers for 4 s. A host that withheld the cores admitted 240-460 a core.

**Thin channels.** `bench/thin`, three runs: 6,000 viewers of 20 kbit/s on 2 cores, 36% on QUIC. Each cost 120-127 µs of CPU for a 2 s group, and 34 KB.

**A join**, from the dial to the first 5 KB group. `go run ./bench/moves -schemes tls,moql -viewers 2000`, three runs on six cores of a busy machine.

| | Round trips | Packets, both ways | Relay's CPU, ms | Viewer's CPU, ms |
|---|---|---|---|---|
| TLS | 3 | 12 | 0.9-1.0 | 1.0-1.1 |
| QUIC | 2 | 15-17, and 6 later to find the packet size | 1.5-1.8 | 1.6-2.0 |

## Tables that the manual now sums up

### Routing

At 9e1a9ae: `go run ./bench/routes`, and with `-relays 500 -regions 20 -channels 10000 -planners 10`: the real tables in virtual time,
seeds 1-3. Times leave out CPU and bandwidth. CPU figures are from a busy machine.

| | 60 relays | 500 relays | Target |
|---|---|---|---|
| Cold start, from the last link up | 84-100 ms | 116-122 ms | 2 s; 5 s |
| A relay's death cleared everywhere | 44-84 ms | 44-100 ms | 500 ms |
| CPU for a gateway's death, worst relay | 6-15 ms | 47-57 ms | |
| Route state a relay, health records included | 1.4-1.5 MB | 18.1 MB (seed 1) | 5 MB; 64 MB |
| Updates from 400 flapping sources, once damped | none | none | one a source in 10 s |
| Routing's CPU meanwhile, worst relay | 0.02% | 0.04% | 2% |

### Channels that nobody watches

At 9e1a9ae, on one busy 32-core machine.

| | Result | Target | Command |
|---|---|---|---|
| 400 of 800 standbys hang, until a relay two hops away lists them all | 7.0-7.1 s | 15 s | `go test ./test/e2e -run AnyRelayKnows -v -pairs 800` |
| A channel's first viewer, 80 ms from its sources, worst | 0.78-0.90 s | 2.2 s | `hitless drill scenarios/fanout/unwatched.yaml` |

### Viewers' and sources' lines

At 9e1a9ae: `bench/lines` between two 3-core machines: 1,500-byte packets, CUBIC as the hosts' default, unprivileged processes, and loss each way. For each cell, six viewers watch 3 Mbit/s
for 80 s, about 234 groups, while the sources are killed and stall. **P1-P5 held in all 24 drills, and nobody skipped or froze.** Cells are raw lateness at p99, in ms, for library / stock viewers.

| Round trip, loss | TLS | WebSocket | QUIC | WebTransport |
|---|---|---|---|---|
| 30 ms, 0.1% | 208 / 470 | 190 / 460 | 127 / 375 | 149 / 270 |
| 50 ms, 0.5% | 205 / 684 | 125 / 655 | 87 / 265 | 87 / 260 |
| 80 ms, 1% | 340 / 1,190 | 395 / 1,020 | 219 / 455 | 222 / 355 |

`hitless publish --synthetic` over the three lines got 36 of 36 groups through on each transport. At 80 ms and 1% over WebTransport, the stock `<moq-watch>` decoded every picture
of 3 Mbit/s, and its longest still was 40-70 ms (`test/interop/run.sh test/interop/lossy-line.test.ts`).

### Capacity

Library viewers of aligned 3 Mbit/s channels, 40% of them on one, under default settings. [capacity.md](../docs/capacity.md) explains the limits. *Raw lateness* is from a group's end at the source, so it includes the hold.

**A port.** `hitless drill` on `port.yaml`, `port-overload.yaml` and `port-crowd.yaml` in `scenarios/fanout/`: a 1 Gbit/s token bucket and 1,500-byte packets, on one machine.
The relay is not told the rate. The hottest source dies or stalls early and late in a group. Then every source dies at a group's end, with standbys within 100 ms either way.
P1-P5 held in every run, and nobody skipped. Those who froze did so when every source died. The rows of 14c768da are of three runs with 5 or 6 cores each, on a machine whose other cores were busy, and the others of two or three at 9e1a9ae.

| Offered | Port in use | Raw lateness p50, p99 | Its most when every source died | Froze |
|---|---|---|---|---|
| 70%; at 14c768da | 70% | 0.4 s, 0.8 s | 1.5 s | 0, **2**, 0 of 233 |
| 75%, with `egress` set; without it 72-75% are admitted | 75% | 0.5 s, 0.8 s | 1.6 s | 0 |
| 150%; at 14c768da | 74-77% | 0.1-0.5 s, 0.8 s | 1.6 s | **2, 1**, 0 of about 250 |
| 150%, half of them stock | 77-78% | 0.5 s, 0.9 s | 1.7 s | 0 |
| 150%, within 1 s of each other, on a new relay; at 14c768da | 74-77% | 0.4-0.5 s, 0.8 s | 1.5-1.8 s | **1, 3, 3** of about 250 |

At 9e1a9ae, viewers skipped in harder cases, with P1-P5 held and nobody frozen:

| Every source, at a group's end | Skipped a group |
|---|---|
| Dies, and every standby leads; 70% of the port | **3-24** of 233 |
| The same on a full port | **41** of 247 |
| The same on one full core of a busy machine | **7-82%** |
| Stalls; 70% of the port | **22-38** of 233 |

At 70% and 14c768da, the hit of one source's failure is 0, its raw lateness at most 0.8 s, and the longest gap 2.2 s.
