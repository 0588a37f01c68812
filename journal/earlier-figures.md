# Figures of the second release

This is the page of figures as it stood at 80e6d1b, the second release. It mixes several builds of that time, and says so where it does.
It is kept for the runs on many machines, and as the mark that later work is measured against.

Every figure is from AMD EPYC virtual machines with encryption on. [guarantees.md](../docs/guarantees.md) defines the *hit* and
its targets, and [drills.md](../docs/drills.md) says how to repeat a run. Hits are in ms, as p99 / max; p99 is that of the worst
tenth of the group. A miss is in **bold**. Figures are from one run unless a range is given. A run is *void* if the load
generator itself [ran too late](../docs/drills.md); its figures are given, but prove nothing either way.

## Failover on a small mesh

`hitless drill` on each of `scenarios/faults/` (but `clock`) and `rolling-restart.yaml`, once, and three times on `source` and `transit`: 3 to 12 relays,
up to six drills at a time on one 32-core machine. P1-P5 held in all 25 runs, none of 453,263 groups was skipped, and no switch of source was needless.
Nothing was void or set aside. In all but two drills nobody froze, and the worst hits were:

| Fault | Worst hit | Target |
|---|---|---|
| Untouched viewers | 70; in `tight-links` **156** / 174 | 100 / 250 |
| Planned | 81 / 91 | 100 / 250 |
| A source or an upstream relay crashes | 96 | 150 / 400 |
| Silent | 232; a link cut in `random` **334** | 250 / 600 |
| Gray | 519 | 600 / 900 |
| The viewer's own relay crashes | 264 | 500 / 900 |
| The viewer's own relay is silent or cut off | 518; starved, 591 and **840** | 700 / 950 |

| The other two | Result |
|---|---|
| `viewers`: slow lines and readers | **8 of 192 viewers froze** when the source died. Crash hit 102. |
| `last-resort`: the only path is slow, starved or draining | **3 of 60 froze** behind a link that lags by 900 ms. The gray hit was **899**, and the planned one **671** as it recovers. |

Other seeds do worse: `mixed` with seed 4 has a planned hit of **948** and **9 needless switches**.

| Other checks | Result |
|---|---|
| `scenarios/soak.yaml`, 30 minutes on a busy machine, a few fixes earlier | P1-P5 held over 547,594 groups and 18,028 switches, summed over viewers. Nobody skipped or froze; the silent hit was **465**, and **5 switches were needless**. An edge's heap went from 14.5 to 15.1 MB, and its goroutines from 1,058 to 1,055. |
| `faults/clock.yaml` on eight machines, with clocks stepped by up to an hour, in an earlier build | P1-P5 held; no hit from any step |
| `go test ./test/promises -faults`, the independent check | All 65 scenarios of `TestPromises` with seed 58, and, one fix earlier, all 18 crowds with seed 61 |
| `go run ./bench/sim -seeds 100000 -first N`, on ranges that no fix had seen | **1 fails** from 72,000,000. One fix earlier, **1** failed from 70,000,000, and **6** with `-crowded` from 71,000,000. |
| Against `baseline`, three runs each in turn: `source.yaml` | 0 groups skipped, against 22 and a breach of P2 in each run. Silent and gray hits are worse: 223-232 against 164-172, and 458-470 against 242-246. |
| The same: `transit.yaml` | 0 needless switches, against 198-210. Silent and gray hits are worse: 96-106 against 47-48, and 182-190 against 2-3. |
| A rolling upgrade of six relays from the last release and back, twice, under old and new clients | Nothing skipped in 24 restarts |

### Beside moq-relay 0.17.10

`go run ./bench/failover`: four relays on a 2-core machine, 3 Mbit/s H.264, three positions in the group. Each cell is
the time from the fault to the next whole group, and the groups lost. The rest of the group, 0.3-1.7 s, is the floor.

| | Source killed | Source stalls | Ingress killed | Ingress paused |
|---|---|---|---|---|
| hitless | 0.3-1.7 s, 0 | 0.3-1.6 s, 0 | 0.3-1.7 s, 0 | 0.3-1.7 s, 0 |
| moq-relay, defaults | 11.8-13.2 s, 1 | not in 35 s | 13.4-13.7 s, 0-1 | 10.5-13.4 s, 1 |
| moq-relay, 300 ms QUIC idle timeout | 2.4-3.7 s, 1 | not in 35 s | 2.4-3.8 s, 1 | 2.4-3.7 s, 1 |
| moq-relay over TCP | 0.5-3.7 s, 0-1 | not in 35 s | 2.4-3.7 s, 1 | 30.4-30.6 s, 0-1 |

## 60 relays, 800 channels

Sixty 4-core machines in five sites, with 80 ms round trips and 0.5% loss each way between sites, and tokens on. There
are 6,800 viewers, 82% outside their active source's region and 40% on one channel. Groups are synthetic: 60 frames, 5 KB.
The scenarios are in `scenarios/scale/`. P1-P5 held in each of these, and nobody froze or skipped. They are from an earlier build, as are
`quiet` and everything under [Full size](#full-size).

| Scenario | Fault | Hit | Target | `baseline` |
|---|---|---|---|---|
| `resubscribe-burst` | A host with 400 active sources dies | 79 / 88 | 150 / 400 | 130 / 137 |
| | Their ingress dies | 94 / 121 | 150 / 400 | 146 / 154 |
| | A gateway dies | 97 / 162 | 150 / 400 | 95 / 177 |
| | The viewers of those two relays | 363 / 363 | 500 / 900 | 416 / 416 |
| | Untouched viewers | 68 / 83 | 100 / 250 | 83 / 96 |
| `gray` | 134 sources stall for 60 s | 216 / 216 | 250 / 600 | |
| | 133 run at half speed | 460 / 460 | 600 / 900 | |
| | 133 lag by 10 s | 210 / 210 | 600 / 900 | |
| | They recover | 63 / 74 | 100 / 250 | |
| `flap-storm` | 400 sources flap for two minutes | 53 / 152 | 150 / 400 | |
| | Other channels | 34 / 180 | 100 / 250 | |

`baseline` ran on another set of such machines. The drill counted 12 needless switches, against its 367; the two that were traced were real failovers.

`resubscribe-burst` ran once more on a current build, with the same delay and loss but four relays to a 4-core machine. P1-P5 held over 301,503 groups, and nobody froze or skipped.

| Fault | Hit | When it is undone (100 / 250) |
|---|---|---|
| A host with 400 active sources dies | **157** / 185 | **104 / 801** |
| Their ingress dies | 123 / 123 | **247 / 291** |
| A gateway dies | 119 / 163 | **260 / 464** |
| The viewers of those two relays; untouched viewers | 425 / 509; 96 / 187 | |

It had **459 needless switches**, summed over viewers, and its slowest join to an unwatched channel took **2.27 s**. In virtual time
(`go test ./internal/core -run MassFailover -v -full`) the same three faults give 54-76 / 77 and no needless switch, and each standby sees one subscription a track.

| Without a fault, on the 60 machines | Result | Target |
|---|---|---|
| Lateness, p99 | 10-43 ms | 150 ms |
| Joining a channel that the mesh carries, p50 and p99 | 14-23 ms, 340-735 ms | 150 ms, 1 s |
| Joining one that nobody watched, max | 2.09-2.15 s | 2.2 s |
| Complete routes after a start | 0.6-1.0 s | 2 s |

`quiet` ran twice for 30 minutes, with the 60 relays on 15 machines, skew of up to 500 ms, and 0.5% loss and jitter between sites.

| Run | Result, of 6.1 million groups |
|---|---|
| The later build | P1-P5 held and every target was met: no skip, no freeze and no needless switch. Lateness p99 was 105 ms. |
| The earlier build | Three needless switches in 1,793 s. Then one machine's four relays were late for 3 s, and **24 groups were skipped**, which breached P2 to P4. |

On one busy 32-core machine, with links through proxies:

| Scenario | Result | Target |
|---|---|---|
| `resubscribe-burst`, peak on a standby's link (an earlier run) | 45-53 Mbit/s | |
| `resubscribe-burst-3mbit`: 20 relays, 20 of 40 channels of 3 Mbit/s fail at once, 1 Gbit/s links | hit max 81, after the time allowed for fetching again; peak 491 Mbit/s | 150 / 400 |
| `quiet-bytes`: 3 Mbit/s, 0.5% loss; bytes between relays | 1.05 copies | 1.15 |
| The same with 20 kbit/s channels and 2% loss | 1.11 copies | 1.15 |
| Joining a carried channel within 8 s of a relay's start, p50 | **175 ms** | 150 ms |

### Many viewers move at once

| Where | Movers | Crash (500 / 900) | Silence (700 / 950) | Outcome |
|---|---|---|---|---|
| `faults/crowd` on six cores, which run the viewers too; p99 of two runs | 3,000 | 270, 295 | 393, 485 | Nobody froze or skipped |
| The same | 6,500 | 315, **1,505** | 685, void | In the second, on busier cores, **457 froze** |
| `crowded-relay`, four relays to a machine, onto 11 neighbours with 16 cores between them; most viewers 80 ms away, with loss | 15,000 | **860 / 1,092** | **1,235 / 2,000** | Nobody froze or skipped in the crash. The pause is void: **350 froze, 2 skipped, and one resumed after 3.09 s (P2).** |
| The same on the 60 machines, in an earlier build without [spares](../docs/deployment.md), as are the next two | 15,000 | **1,010 / 2,000** | **1,250 / 2,000** | P1-P5 held. **5 viewers skipped and 1,441 froze.** |
| A site is cut off on the 60 machines, under 50,000 viewers | 10,000 | | 685 / **1,121** | P1-P5 held. None skipped, **3 froze.** |
| `tenth-size-site`: the same under 150,000 | 30,000 | | | Void: the movers had 24 cores between them, and **60,000 groups were skipped**. Nearly all played again within 20 s. |

`go run ./bench/moves` times one move, from the dial to the first group:

| | Round trips | Packets | The relay's CPU |
|---|---|---|---|
| TLS | 3 | 13 | 1.1 ms |
| WebSocket | 4 | 17-19 | 1.2 ms |
| QUIC | 2 | 18-21 | 2.3-2.4 ms |
| WebTransport | 3 | 31-34 | 3.2-3.3 ms |

## Full size

**1.5 million viewers played through every fault, but not without breaches. The largest run that kept every promise had 900,000.**
Neither has been repeated since spare connections and the work on the engine's lock, which address their largest misses.

Sixty 8-core relays in five sites 80 ms apart, 800 channels with two sources each, tokens on, default settings, and 120 six-core
machines of viewers, each viewer on its own connection and changing channel. 80% are outside their source's region. Groups are synthetic, 60 frames
and 5 KB, because the machines' network is tunnelled in software. The machines share their hosts, and their speed varied by up to two times.

| | `900k` | `full-size` |
|---|---|---|
| Viewers; on QUIC | 900,000; 10% | 1,500,000; 36% |
| Groups delivered | 114 million | 190 million |
| Promises | P1-P5 held | P1 held. **P2 was breached 2,312 times, P3 24, P4 72 and P5 64.** |
| Viewers who skipped | 0 | **2,241** |
| Viewers who froze | **4,777**, 96% of them when their own relay failed | **36,981** |
| Needless source switches, summed over viewers | 0 | **93,386** |
| Lateness away from faults, p99 (150) | **290** | **515** |
| A relay's cores and memory, median | 1.0, 685 MB | 1.8, 1.7 GB |
| Set aside because the load ran late | 0.01% of the viewers' time: no breach, 670 freezes | 1.1%: **99,724 skips and 134,846 breaches.** One machine of viewers was 8.6 s late, and the run is **void**. |

| Hit p99 | `900k` | `full-size` | `tenth-size` | Target |
|---|---|---|---|---|
| The hottest channel's source is killed (40% of viewers) | **290** | **405** | 137 | 150 |
| A host with 400 sources is killed | **660** | **585** | **209** | 150 |
| 400 sources stall for 15 s | **360** | **475** | **300** | 250 |
| Sources flap | **217** | **485** | **310** | 150 |
| An ingress or a gateway crashes | **265-300** | **545-550** | **164-195** | 150 |
| An ingress or a gateway pauses | **315-395** | **500-580** | 233-**315** | 250 |
| The viewer's own relay crashes | **630-890** | **1,075-1,225** | 485-**630** | 500 |
| The viewer's own relay pauses | 615-**1,075** | **996-1,345** | 57-**764** | 700 |
| A relay drains | **375** | **770** | **315** | 100 |
| Viewers of other channels | **166** | **425** | **181** | 100 |

Much of each hit is the burst itself: the hottest channel's viewers are paced over up to 500 ms, and the judge forgives 150.
Most breaches at 1.5 million began between 78 and 105 s, as the last viewers joined; a gateway and a machine of viewers both fell behind then.
The two attempts before this one collapsed; [journal/scale.md](scale.md) has every run. A site was not cut off at this size.

`tenth-size` is 150,000 viewers, half on QUIC, on 4-core relays with 0.5% loss between sites. Of 18 million groups 22 were skipped, **a breach of P2**,
all on a relay that had just restarted; the case that was read was a stock QUIC client that was slow to notice, which a stateless reset now tells. One viewer froze.

### 500 relays, 10,000 channels

`scenarios/scale/growth.yaml` on sixty 4-core machines, each gateway on its own, with 80 ms and 0.5% loss between five sites: 20,000 sources,
20,000 viewers, ten frames a group. P1-P5 held and nobody froze or skipped.

| | Result | Target |
|---|---|---|
| Complete routes after a start | 3.3 s | 5 s |
| 400 sources are killed | 83 / 144 | 150 / 400 |
| A gateway crashes | 143 / 188 | 150 / 400 |
| The viewer's own relay crashes | 359 / 359 | 500 / 900 |
| A relay returns | **101** / 120 | 100 / 250 |
| Needless source switches | **1** | 0 |
| A relay's whole memory, median and most | 66 MB, 166 MB | |

## Routing

`go run ./bench/routes`, and with `-relays 500 -regions 20 -channels 10000 -planners 10`: the real tables in virtual time,
seeds 1-3. Times leave out CPU and bandwidth. CPU figures are from a busy machine.

| | 60 relays | 500 relays | Target |
|---|---|---|---|
| Cold start, from the last link up | 84-100 ms | 116-122 ms | 2 s; 5 s |
| A relay's death cleared everywhere | 44-84 ms | 44-100 ms | 500 ms |
| CPU for a gateway's death, worst relay | 6-15 ms | 47-57 ms | |
| Route state a relay | 0.8 MB | 10.2 MB | 5 MB; 64 MB |
| Updates from 400 flapping sources, once damped | none | none | one a source in 10 s |
| Routing's CPU meanwhile, worst relay | 0.02% | 0.04% | 2% |

## Links

`go run ./bench/link` between 2-core machines, 80 ms and 0.5% loss each way, over all runs.

| Case | Result |
|---|---|
| 800 thin feeds: delay beyond the path, p99 / p99.9 / max | 82-108 / 139-159 / 163-165 ms |
| 400 thin channels: packets a second, both ways | 270-310; an idle link 60 |
| 400 groups of 4 KB asked for on an idle link, the round trip included | 176-271 ms in 29 of 30; once 540 |
| The same for 15 MB | 347-603 ms |
| 15 MB on a path of 100 Mbit/s beside ten live 3 Mbit/s feeds | 1.9-2.1 s, and the live frames up to 0.7 s late |

Links need BBR. With CUBIC, or over QUIC, this path carried 2-3 Mbit/s.

## Fan-out

`bench/fanout`: 3 Mbit/s in 2 s groups on loopback, ordinary packet sizes, kernel time counted, every byte checked. The server has 2 cores of
an otherwise idle 32-core machine, whose host is shared. Cells are the median (range) of alternating runs: seven for the first two rows, else three.

| Subject | Viewers a busy core | KB a viewer |
|---|---|---|
| A bare TLS write loop, the limit | 3,927 (3,087-3,980) | 14-15 |
| hitless, TLS | 3,351 (2,834-3,636) | 27-28 |
| hitless, TLS, `delivery=stream`; the relay refused 3-72% of the viewers as overload | 2,144 (1,453-2,681) | 28-31 |
| hitless, secure WebSocket with a stock client's windows | 2,404 (2,253-2,656) | 28-32 |
| hitless, QUIC | 541 (491-652) | 172-267 |
| hitless, WebTransport | 556 (530-720) | 211-250 |
| nginx 1.22, HTTPS, with both cores nearly full | 1,581 (1,557-1,801) | 16-17 |
| moq-relay 0.17.10, secure WebSocket | 239 (217-242) | 275-287 |
| moq-relay, QUIC, with a worker for each core | 296 (251-314) | 223-230 |
| moq-relay, QUIC, by default | 255 (254-287) | 506-525 |

moq-relay forwards frame by frame, so `stream` is the like-for-like row. Its WebTransport lacks the partial resets that the benchmark's client
requires, and was not measured, nor were its io_uring and iroh modes.

`bench/fanout --quick` takes 28 s. Three runs in turn gave 3,035 (2,834-3,636) viewers a core, the previous release 3,508 (3,056-3,578) and `baseline`
3,351 (3,260-3,402), so no difference shows. Their ratios to the limit were 0.88-1.02, 0.96-0.99 and 0.75-0.83, but `baseline` has a bare loop of its own, which ran faster.

| Target | Result |
|---|---|
| TLS: 90% of the limit | **86%** (81-102%) on 2 cores; 90% (89-91%) with `--cores 16` |
| TLS: 1.7 times nginx, 4 times moq-relay | 2.1 times, 11 times |
| WebSocket and QUIC: twice moq-relay; on QUIC at least ahead | 10 times; **1.8 times** |
| Memory a viewer: 32 KB on TLS, 128 KB on QUIC | 27-28 KB, and once **34** on 16 cores; **172-267 KB** |
| No allocation for each frame and viewer | None on TLS. **On QUIC the library allocates for each packet.** |
| From 2 to 16 cores, one channel: 85% of linear | **78%**: 2,598 (2,570-2,651) viewers a core. The limit scales 74%, and eight separate relays of 2 cores each reach 2,941-3,524. |
| The same with `--channels 800 --warmup 7` | 1,918 and 1,981: 103%, flattered by the fixed cost of ingest. In a second pair, 2 cores let **480 of 12,000 groups** go stale, and 16 refused 30% of the viewers. |
| `--subjects mixed --viewers 25000 --bitrate 16000 --cores 16 --warmup 4` | Every group delivered in three of three, with 1.7-2.0 cores busy and 65-71 KB a viewer. On 8 cores with `--warmup 10`, many were **refused at first**; 24,999 and 25,000 had got in by then. |
| `--subjects transit --channels 800 --warmup 7`: under 2 ms a hop at p99 | 2.1-2.8 Gbit/s a core. Five runs on 2 cores: p50 0.25 ms, p99 **3.2** (1.7-5.9) ms. Two on 4 cores: 0.8 and 0.9 ms. With `--warmup 3`, while the heap grows: **2.2-20** ms. |

A relay that takes on hundreds of channels at once needs 0.3 GB of new memory a second. On a virtual machine that has never used that memory, 800 channels
overloaded 2 cores, and an eighth of them **went `unavailable`**; the benchmark therefore touches memory first. In one of the last 23 transit runs, on a
congested host, **all channels stalled at the ingress and went `unavailable`**. The cause is not known.
With six busy processes on each core, 14 WebSocket runs of 80 or 160 viewers lost nothing. With 600 viewers, more than those cores could serve, half or more of the groups went stale.

### Capacity

`bench/pinned-drill CORES scenarios/fanout/NAME.yaml`, on TLS with aligned channels, on the same machine. A relay refuses newcomers once its cores are a third
busy, which at 3 Mbit/s came at 840-940 viewers a core. The scenarios ask for 900, and the drill counts a refusal against P4 except in `overload`.

| Scenario | Result |
|---|---|
| `capacity`: 1,800 viewers on 2 cores, the hottest source killed at 97% of a group; four runs | Nobody froze, with a send window of 0.7-0.9 s and a crash hit of at most 36 ms. Two met every target. In two, untouched viewers' hit was **150** and **191** ms, and one of those **refused newcomers (P4)** and had a lateness p99 of **224** ms. |
| `not-reading`: a tenth of the viewers; three runs | Nobody who read froze; 127-133 MB. One met every target. In two, lateness p99 was **174** and **202** ms; one of those **refused newcomers (P4)**, and the other had a hit of **300** ms. |
| `overload`: over twice the capacity | Held in two of two, targets met |
| `dead-neighbour`: 375 viewers move onto 1,500; four runs | Held, nobody froze. Movers' hit 199-335 ms. They go first, so the others' was 88, **129**, **136** and **197** ms; lateness p99 128-**230** ms. |
| `flash-crowd`: 10,000 join in 5 s, at 1 Mbit/s on 6 cores | Held in four of four, 283-289 MB. Three met every target. In one on a congested host, where the load ran up to 214 ms late, **237 froze** and lateness p99 was **765** ms. |
| `join-storm`: 3,000 join 1,500 in 2 s on one core; three runs | Held, nobody froze; lateness p99 **230-460 ms** |

### Sizing

For 3 Mbit/s on TLS with aligned channels, at 900 viewers a core, which leaves cores like these no slack: add a fifth. Count a WebSocket viewer as 1.5
and a QUIC viewer as 5 or 6. Caches add about 4 MB for each channel that a relay carries.

| Viewers | Cores | Memory | Network, mean | Network, in the burst | |
|---|---|---|---|---|---|
| 1,800 | 2 | 0.1 GB | 5.4 Gbit/s | 18 Gbit/s | measured |
| 5,400 | 6 | 0.25 GB | 16 Gbit/s | 54 Gbit/s | extrapolated |
| 25,000 | 28 | 1 GB | 75 Gbit/s | 250 Gbit/s | extrapolated; 36 cores if they scale as above |

## Other costs

| What | Command | Result |
|---|---|---|
| HLS playlists with a token, on one busy core | 16 TLS connections, three runs | 22,700-30,800 a second |
| Checking a token | `go test ./internal/auth -bench Authorize` | 62-71 µs |
| A viewer in the drill's load | `hitless drill viewers` | 77 µs a group on TLS and 340 µs on QUIC, and 0.7 ms a dial; allow 150 and 250 KB |
| The stock `<moq-watch>` player through a kill and a stall | `test/interop/run.sh` | every frame decoded; the longest still was 35-91 ms |
| The browser library when its relay is killed or paused, on loopback | the same | no group lost; hit up to 80 ms for a kill on WebSocket, otherwise up to 500 ms |
