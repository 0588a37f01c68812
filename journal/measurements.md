# Measurements

The runs behind [the manual's table](../docs/performance.md), and others. After the first two sections, figures are from build a0d9eab6 unless they name another. They were measured over loopback, with encryption on, on an otherwise idle AMD EPYC virtual machine of 32 cores.
A range covers three runs, and a missed target is in **bold**. `bench/figures` runs the commands below, several at once on separate cores.

A [hit](../docs/guarantees.md#targets) is the delay that a fault adds to a group, in ms. *Raw lateness* runs from a group's end at the source to its delivery. A viewer *froze* if a group came over 1 s late.

## Build 845ccdeb

`RELAY=BINARY bench/figures targets` ran six times, for c47ae07b and 845ccdeb in turn, with 845ccdeb's load and judge. Each took 216-219 s. Every run is below, in order, and none was void.
The two capacity drills run together, and then the rest, on separate cores. The host withheld 73, 9 and 16 core-seconds from c47ae07b's runs, and 3, 6 and 13 from the others.
Changes to admission and to the order of second copies (b3bc6fe5, f5d021dc and 8ecdb548) came later, and are not in these figures.

| `bench/capacity` | TLS, c47ae07b | TLS, 845ccdeb | QUIC, c47ae07b | QUIC, 845ccdeb |
|---|---|---|---|---|
| Admitted, with movers; the targets are 2,000 and 1,200 | 954, 869, 922 | **1,007, 1,089, 938** | 454, 472, 529 | **762, 803, 673** |
| Channels watched, of 200 | 158, 158, 158 | 164, 165, 159 | 105, 115, 122 | 141, 154, 139 |
| Harm | In the second, 26 froze and 4 groups were skipped | None | None | None |
| Hit p99, untouched; the target is 100 | 220, 93, 94 | 2, 0, 4 | 295, 136, 130 | 6, **113**, 11 |
| Planned; 100 | 101, 85, 92 | 5, 0, 1 | 247, 158, 148 | 26, 13, 12 |
| A crash; 150 | 880, 1,105, 680 | **735, 905, 995** | 425, 525, 790 | **905, 645, 1,080** |
| Silent; 250 | 101, 87, 92 | 0, 0, 0 | 178, 125, 151 | 13, 42, 0 |
| The viewer's own relay crashes; 500 | 90, 435, 255 | 0, 430, 214 | 199, 129, 121 | 315, 370, 295 |
| Raw lateness p50, ms | 92, 113, 106 | 136, 154, 137 | 47, 55, 59 | 114, 113, 105 |
| Its p99 | 760, 765, 765 | 360, 330, 340 | 700, 580, 580 | 285, 335, 290 |
| The edge's memory, MB | 816, 816, 784 | 1,051, 974, 1,048 | 470, 630, 637 | 1,096, 1,083, 901 |

| `bench/fanout`, on one core | Beside c47ae07b | Beside 845ccdeb |
|---|---|---|
| `tls-ahead`, 500 viewers of 200 channels: viewers per busy core | 1,084, 1,194, 891 | **1,365, 1,408, 1,320** |
| Groups missing, of 6,000 | 0, 0, 20 | 0, 0, 0 |
| Lateness p99, ms | 618, 584, 605 | 75, 84, 90 |
| Memory over viewers, KB | 1,181, 1,157, 1,185 | 1,552, 1,552, 1,545 |
| `tls`, 1,200 viewers of one track: viewers per busy core | 3,565, 2,904, 2,756 | 3,046, 2,739, 3,189 |
| Groups missing, of 4,800 | 236, 908, 1,216 | **992, 732**, 0 |
| KB a viewer | 54, 54, 54 | 56, 56, 51 |
| `limit`, the bare loop, likewise | 3,595, 4,593, 3,276 | 4,247, 4,033, 3,720 |
| `tls` over `limit`; the target is 0.85 | 0.99, 0.63, 0.84 | **0.72, 0.68**, 0.86 |
| `nginx`, likewise | 2,012, 1,509, 1,488 | 1,597, 1,794, 1,536 |
| `quic`, 300 viewers of one track; the target is 2,100 | 2,016, 1,983, 1,739 | **1,967, 1,999, 1,935** |
| KB a viewer | 81, 81, 77 | 79, 87, 143 |

Only delivered groups count, and the last three subjects missed none. **Why `tls` missed groups was not traced**, since the logs were not kept. Its viewers are stock ones, which take whole groups.
Each count is a multiple of the four groups measured, as it would be if admission had refused 59 to 304 viewers. If so, a new relay lets in as few as 950 such viewers on a core.

| The rest | c47ae07b | 845ccdeb |
|---|---|---|
| `bench/thin`: µs a group; the target is half | 94, 100, 123 | **96, 99, 91** |
| KB a viewer | 21.4, 21.7, 21.6 | 22.5, 24.2, 23.8 |
| HLS players of segments per busy core; the target is 2,300 | 1,971, 1,646, 1,510 | **2,186, 2,070, 2,263** |
| nginx in front of that relay | 1,514, 1,447, 1,349 | 1,442, 1,565, 1,580 |
| HLS players of parts per busy core; the target is 1,300 | It has no parts | **1,088, 1,028, 1,018** |
| Their freezes; those who stopped | | **65, 38, 87; 43, 48, 64** |
| nginx in front of that relay | | 807, 560, 881 |
| Its freezes; those who stopped | | 5, 121, 161; 31, 251, 17 |

HLS had 1,200 players on HTTP/1.1, and the relay let all in. On segments none froze or stopped. On parts they were more than the core could serve: it was 98-99% busy.
Players of parts got 3.0 Mbit/s from the relay, and 2.4, 3.0 and 2.2 from nginx, so two of its figures flatter it.

`bench/moves` is its own relay, so all six of its runs are of 845ccdeb.

| A join | µs; the target is 500 | A spare connection, KB |
|---|---|---|
| TLS | **834, 596, 753, 704, 784, 633** | 15.0-15.5 |
| QUIC | **907, 799, 761, 770, 1,004, 758** | 13.2-13.4 |
| WebTransport | **789, 1,025, 1,001, 988, 1,160, 970** | 17.1-17.3 |

**Against c47ae07b,** by medians, a core admits 1.09 times as many on TLS, where the ranges overlap, and 1.61 times on QUIC. A busy core serves 1.26 times as many with 200 channels, and 1.33 times as many HLS players. One track and thin groups are within the noise.
**What got worse:** an edge with 200 channels takes about 30% more memory, and a thin viewer 10%. Median lateness on a full core is higher. On QUIC, with more viewers, so is the hit at a crash.

## Sizing

[The manual's rule](../docs/performance.md#sizing) comes from those runs, which had one core. More cores were not measured at their limit.

| Term | Why |
|---|---|
| A channel counts as 3 viewers | A viewer of one track takes 0.033% of a core, and 500 of 200 channels take 37%. That leaves 0.10% for a channel. [A profile](roofline-admission.md#where-a-full-cores-time-goes) gives under 5, with the relay's fixed costs. |
| 1,200 a core | The worst run admitted 938 viewers of 159 channels, which count as 1,415. Without a neighbour's tenth that is 1,286. |
| QUIC counts as 1.5 | The rule then gives 522 viewers of 139 channels. The worst run admitted 673, or 612 without the tenth. |
| HLS counts as 1.5, and parts as 2.5 | After a short rush a relay [has admitted](roofline-admission.md#hls-players) 47% of what a busy core serves: 970, or 480 on parts. |
| 7 MB a channel, and 150 KB a viewer | The dearest run took 1,096 MB for 141 channels and 771 viewers. |
| WebSocket counts as 1.5, and a source as 20 | These are from [earlier builds](#fan-out). A source took 0.6% of a core. |

The rule gives 720 viewers of 160 channels, or 790 with the tenth. [One void run](roofline-admission.md#where-it-stands) of 2152c3c1 admitted only 768, and a host that withholds its cores admits fewer still.

## Between a0d9eab6 and 845ccdeb

These are from several builds, and the first section supersedes them.

| What | Target | Result | Command |
|---|---|---|---|
| Viewers admitted per core, 200 channels: TLS; QUIC | 2,000; 1,200 | **849-891; 497-544.** On TLS nobody was harmed in six [shortened runs](full-core.md). On a host that withheld a sixth of its time, **two of six breached P2**. | `bench/capacity 1 tls 2500 100`; `1 quic 1500 60` |
| Viewers per busy core on TLS, 200 channels | Twice c47ae07b | **1,204-1,239**, against 1,032-1,079, on a Xeon | `bench/fanout` |
| Viewers per busy core, one track of video: TLS; QUIC | None; 2,100 | 2,666-3,121, with **48 groups unserved** in one run; **1,454-1,548**. nginx serves 1,760-1,828. | `bench/fanout --one-channel --subjects SUBJECT` |
| HLS players per busy core: segments; parts | 2,300; 1,300 | **2,236**-2,429; **967-1,124**. nginx serves 891-1,279; 616-678. A segment costs **1.5** times as much on HTTP/2. | `ALL=1 PLAYERS=1200 bench/hls/run.sh BINARY` |

## Failover on a small mesh

`bench/figures drills` runs `hitless drill` on small meshes, with faults at every position in a group.
In its 15 scenarios from `scenarios/faults/`, every promise held and no group was skipped. `source`, `viewers` and the two `starved` ones ran at a0d9eab6, and the rest at 80fb27ac.

| Fault | Worst hit p99 | Except in these scenarios | Target |
|---|---|---|---|
| Untouched viewers | 52 | `tight-links` **172** | 100 |
| Planned | 88 | `starved-edge` **149**, `last-resort` **670** | 100 |
| A source or an upstream relay crashes | 105 | | 150 |
| Silent | 223 | `narrow-link` **1,096** | 250 |
| Gray | 474 | `narrow-link` **675**, `mixed` **756**, `last-resort` **900** | 600 |
| The viewer's own relay crashes | 247 | | 500 |
| The viewer's own relay is silent or cut off | 512 | `starved-edge` **825**, `starved-failover` **944** | 700 |

**8 viewers froze** in `viewers`, and **up to 4** in `narrow-link`.

## Slow and lossy lines

The same command runs these scenarios, which shape each viewer's packets. The target is that every promise holds, and nobody skips or freezes.

| In `scenarios/` | Raw lateness p99, ms | Result |
|---|---|---|
| `lines/lossy`: 12 Mbit/s, 80 ms RTT, 1% loss | 940-1,050 | **P2 breached for one stock viewer**, in one run |
| `lines/lossy-move` | 420-455 | **1-4 froze** |
| `lines/narrow`, at 80fb27ac | 1,273-1,281 | Met |
| `lines/several-tracks` | 570-606 | Met |
| `lines/narrow-move` | 799-827 | **6-7 froze** |
| `lines/narrow-crowd` | 800 | **1 froze**, in one run |
| `lines/early-fault` | 1,080-1,125 | **20-21 breaches of P2**, a [known issue](bugs/stock-viewer-on-a-slow-line-resumes-late.md) of stock viewers |
| `fanout/lines`: 1.3 times the bitrate | 1,546-1,550 | **1 group skipped**, when its source stalled |

## 60 relays, 800 channels

These ran on one idle 32-core machine, with five regions 80 ms apart and synthetic 5 KB groups.

**The faults of the reference deployment, with 10,000 viewers.** `hitless drill scenarios/scale/one-machine.yaml` ran once.
Every promise held, nobody skipped, and no switch was needless. **4 viewers froze**, when their site was cut off.

| Fault | Hit p99 | Target |
|---|---|---|
| The hottest source is killed | 122 | 150 |
| A host with 400 active sources is killed | **183** | 150 |
| 400 sources stall for 15 s | 223 | 250 |
| 40 sources flap | 106 | 150 |
| An ingress, a transit relay or an edge crashes; the worst | **165** | 150 |
| Its own viewers | 423 | 500 |
| One of those pauses; the worst | 239 | 250 |
| Its own viewers | 566 | 700 |
| A site is cut off | **305** | 250 |
| Its own viewers | **1,170** | 700 |
| A drain, each fault's undoing, and untouched viewers | 73 | 100 |

**400 channels fail at once, with 6,800 viewers.** In `scenarios/scale/resubscribe-burst.yaml` at 6868e663, every promise held, and nobody froze or skipped.
The hit p99 was 135-**174** when the sources' host died, **191-231** for their ingress, and 130-**188** for a gateway, against a target of 150.

## Full size

**The target of 60 relays and 1.5 million viewers is not met, nor is that of one region at full density.**

These are scenarios in `scenarios/scale/`, on separate machines. Their groups are synthetic, of 60 frames and 5 KB, because the machines' network is tunnelled in software.
Except at 80e6d1b, relays had 8 cores, `egress` at 1 Gbit/s, and huge pages; the scenarios themselves assume 750 Mbit/s. At a0d9eab6, transmit queues held 5,000 packets. The machines' speeds differ by up to twice, and hosts withhold up to half their cores. Each row is one run, unless it says otherwise.

| Scenario | Build | Size | Result |
|---|---|---|---|
| `region`, the last of two runs | Unreleased | 12 relays, 300,000 viewers, seven faults | **88 froze, 175 skipped, and P2 was breached 172 times.** With nothing set aside there were 769 freezes and 1,863 skips, 96% of them on one stalled load machine. Raw lateness was 820 ms at p99. |
| Half of those relays pause for 10 s | a0d9eab6 | The same | 99.9% played 10 s after they woke, against a target of 99% |
| 210,000 more viewers arrive in 30 s | d24189b3 | 6 relays, 150,000 viewers | **6,001 skipped**, all at one relay, which had recovered when they left |
| `full-size` | a0d9eab6 | 60 relays in five sites 80 ms apart, on the fastest of 86 machines; 800 channels; 1.5 million viewers | **2,188 froze, and 1 skipped.** P1, P3 and P4 held. **P2 was breached** 123 times, and **P5** 713. Raw lateness was 775 ms at p99. |
| `tenth-size-site` | 3d7ee9ea | 60 relays of 4 cores, 150,000 viewers, and one site cut off | **977 groups were skipped, and 6,654 viewers froze**. It is inconclusive: 50 breaches were set aside while the load ran late. |
| `900k` | 80e6d1b | The same with 900,000 | P1-P5 held and nobody skipped; **4,777 froze** |
| `growth` | 80e6d1b | 500 relays, 10,000 channels, 20,000 viewers | P1-P5 held, nobody froze or skipped, and routes were complete in 3.3 s |

**One machine.** `region-small` has the same viewers a core on 16 cores of relays, and `region-tiny` on six. Neither has run to its end as processes without being void. [In virtual time](crowded-pause.md#a-smaller-region), `region-tiny` kept every promise once, and **1 viewer of 18,750 froze**.

**Real bitrates.** `full-ports` ran once, just before 2c83cf3d. It has three relays of 500 Mbit/s, and 234 viewers of 3 Mbit/s on lines of up to 80 ms and 1% loss. Two relays carry them at 70%.
One source's crash harmed nobody, and a relay's crash **froze 1**. The death of every source **skipped 8** groups, and a relay's pause **26**, with **19 breaches of P2** between them.

[journal/region.md](region.md) has every run of the region, [journal/full-size.md](full-size.md) the larger ones, and [journal/scale.md](scale.md) earlier ones.

## Capacity

These runs have library viewers of aligned 3 Mbit/s channels, 40% of them on one channel, and default settings. Sources die and stall during each. Raw lateness, which then included a hold at the relay, was at most 0.79 s at p99.

**Bandwidth.** `port.yaml`, `port-overload.yaml` and `port-crowd.yaml` in `scenarios/fanout/` shape the network to 1 Gbit/s, and leave `egress` unset.
Viewers filled 70-74% of it, against a target of 70%. Every promise held and nobody skipped, but in one run of nine **one viewer froze** when every source died at a group's end.

**CPU.** `bench/capacity CORES TRANSPORT VIEWERS MOVERS` offers an edge more viewers than fit, on 200 channels with sound and captions. It adds a dead neighbour's, and then kills every active source. These runs are of ff52714d.

| Arguments | Admitted per core, with movers | At c47ae07b | Target | Channels watched | Memory |
|---|---|---|---|---|---|
| `1 tls 2500 100` | **825-990** | 885-960 | 2,000 | 148-164 | 0.89-0.99 GB |
| `1 quic 1500 60` | **686-823** | 503-511 | 1,200 | 137-156 | 0.68-0.85 GB |

**Five of these six runs breached P1**, [probably on captions](link-reads.md#a-full-core). Each **skipped 6 to 610 groups**, and in two **24 and 51 viewers froze**. At c47ae07b every promise held. With eight channels of video alone, [a core admitted](cost-of-the-fixes.md#at-4116be2b) 1,779-1,869 on TLS and 1,008-1,177 on QUIC.

## Fan-out

`bench/fanout` checks every byte, and counts kernel time. It measures CPU cost, and a relay [admits fewer](#capacity). `--against BINARY` runs another relay alternately.
Its edge has one core, and gets channels of 3 Mbit/s over a link, with sound and captions. The target is twice c47ae07b, of whose three runs with 200 channels one lacked groups.

| Library viewers per busy core, at e83ed1e5 | 200 channels | At c47ae07b | One channel | At c47ae07b |
|---|---|---|---|---|
| 500 on TLS | **1,084-1,269** | 924-925 | 1,865-2,222 | 1,779-1,818 |
| 200 on QUIC | 529-568 | 425-435 | 1,183-1,428 | 1,052-1,086 |

So a viewer on TLS takes 0.05% of a core, and a channel 0.09%. Their ingress took 0.6% for each source. [The cipher, the kernel and TLS's copies](link-reads.md#the-roofline) are about half of the edge's cost.

The next table is for whole 2 s groups of video alone: `bench/fanout --one-channel --subjects SUBJECT --cores N --viewers N`. When it was measured, sources published at the relay itself.
Each QUIC viewer has a line of 100 Mbit/s and 20 ms, and acknowledges about as often as Chromium.

| Subject | Cores, viewers | Viewers per busy core | Target | KB per viewer |
|---|---|---|---|---|
| TLS; **48 groups were not served** in one run | 2, 1,600 | 2,666-3,121 | | 72-105 |
| A bare TLS write loop, the limit | 2, 1,600 | 3,324-3,545 | | 15-16 |
| nginx, HTTPS | 2, 1,600 | 1,760-1,828 | | 18 |
| Secure WebSocket | 2, 900 | 2,033-2,392 | | 52-127 |
| QUIC | 1, 300 | **1,454-1,548** | 2,100 | 77-135 |
| WebTransport | 1, 300 | **1,348-1,726** | 2,100 | 78-81 |
| A bare QUIC loop, the limit | 1, 300 | 2,696-3,200 | | 7 |
| QUIC with `--channels 20 --tracks 1` instead, whose ingest counts too | 1, 150 | 1,025-1,052 | | |
| WebTransport, likewise | 1, 150 | 956-987 | | |

The bare loops and nginx ran on other machines of the same type.

| `go run ./bench/moves`, at cf2b8dc4 | QUIC | WebTransport | TLS | Target |
|---|---|---|---|---|
| CPU for a join, ms | **0.83-1.10** | **1.05-1.27** | 0.75-0.89 | 0.5 on QUIC, 0.8 on WebTransport |
| Memory for a spare connection, KB | **13** | 16 | 14 | 10 on QUIC |

**Low latency.** A busy core serves 1,503-1,923 TLS viewers with a buffer of 300 ms, and 2,298-2,877 with whole groups (`tls-low` and `tls-ahead`, 500 viewers, at 10a4a367).

**Low bitrates.** A viewer of 20 kbit/s takes 84-102 µs a group and about 20 KB (`bench/thin`, [at ed1b383a](roofline.md)). For 25,000 that is **1.1 to 1.3 cores**, against a target of 1.

**HLS.** `bench/hls/run.sh BINARY...` gives the CPU for a request on TLS, beside nginx, with 500 connections. At 098cb3d6, with 100 connections on a busy Xeon, a video segment costs **1.6** times as much on HTTP/2 as on HTTP/1.1, against a target of 1.3. At nginx that is 1.1-1.3.
With `PLAYERS=120` it plays models of 3 Mbit/s, on a busy machine. A core serves **825-950** on whole segments and **593-614** on parts, against targets of 2,300 and 1,300. The packaged nginx serves 979-1,199 and 595-619.
The table is for HTTP/1.1 and `CLIENTS=32`, at 6868e663.

| µs | hitless | nginx |
|---|---|---|
| A playlist | 46-61 | 29-34 |
| One with each player's token | 66-76 | |
| A segment of 43 kB | 89-95 | 78-91 |
| A segment of 750 kB | 589-711 | 940-1,350 |

## Between relays

These are from 6868e663. Routing ran once, in virtual time, which ignores CPU and bandwidth.

| What | Result | Target | Command |
|---|---|---|---|
| Routes for 60 relays: a cold start; a death cleared everywhere; state per relay | 106 ms; 42-92 ms; 1.6 MB | 2 s; 500 ms; 5 MB | `go run ./bench/routes` |
| The same for 500 relays | 120 ms; 42-94 ms; 19.8 MB | 5 s; 500 ms; 64 MB | With `-relays 500 -regions 20 -channels 10000 -planners 10` |
| A gateway's output to 12 peers | 14.2-15.7 Gbit/s on 2 cores, and 49.0-50.6 on 8: **81**-89% of linear | 85% | `go run ./bench/gateway` |
| A transit hop, with 800 channels of 3 Mbit/s on 2 cores | p50 0.24-0.30 ms, p99 1.7-**4.2** ms | 2 ms | `bench/fanout --subjects transit --channels 800 --tracks 1 --warmup 7` |
| 400 unwatched standbys hang, until a relay two hops away lists them; at 9e1a9ae | 7.0-7.1 s | 15 s | `go test ./test/e2e -run AnyRelayKnows -v -pairs 800` |
| A channel's first viewer gets a group; at 9e1a9ae | 0.78-0.90 s | 2.2 s | `hitless drill scenarios/fanout/unwatched.yaml` |
| The hit p99 when 8,000 sources die at once; at 9e1a9ae | **440-845** ms | 150 ms | `hitless drill scenarios/scale/mass-death.yaml` |

## Ingest

`go run ./bench/ingest -hitless BINARY -feeds N` sends 6 Mbit/s to `hitless ingest` over unencrypted SRT, at 6868e663. The delay runs from a frame's last packet to a streaming viewer, less SRT's 120 ms.

| Feeds | Share of a core, each | MB each, without the program's code | Delay p50; p99, ms |
|---|---|---|---|
| 1 | 3.2-3.8% | **10.3-10.4** | 8; 37-38 |
| 50 | 1.9-2.2% | 4.7-4.8 | 8-9; 23-27 |
| Target | 5% | 10 | 50 |

No run lost a group, but feeds do on an overloaded machine, so give an ingest its own cores.

## Glass to glass

These are the seconds from the encoder's input to the screen in Chromium 156, at c9ff60c6, read from a clock in the video.
The source is x264 with `-tune zerolatency`, three relays away on one machine. Each range covers eight joins, in two runs of `test/interop/run.sh test/interop/glass.bench.ts`.

| Player | 2 s groups | The same, with 0.08 s in the network | 0.5 s groups |
|---|---|---|---|
| `<hitless-player latency="low">` | 0.36-0.38 | 0.45-0.46 | 0.37 |
| `<moq-watch>` at its lowest | 0.19-0.20 | 0.27-0.29 | 0.18-0.20 |
| `<hitless-player>` | 3.3-3.5 | 3.2-3.5 | 1.6-2.0 |
| `<moq-watch>` | 3.2 | 3.3 | 1.7 |
| hls.js | 6.2-7.3 | 6.2-8.1 | 1.8-3.7 |

`<hitless-player>` has since gained [the fixed age](../docs/playing.md#when-groups-are-handed-over): on groups of 2 s it starts 3.5 s behind its source, and settles at 3.9 s. For its lowest, `<moq-watch>` has `latency="real-time"` and `buffer=` in its URL, and the page lowers the buffer that the catalog asks for.

### Faults at low latency

The table shows the longest freeze in ms, for a fault 0.3 s / 1.7 s into a 2 s group. With no fault, frames are up to 34-58 ms apart, at 30 fps.
Each link has 80 ms RTT, and Chromium's line has 30 Mbit/s and 30 ms. Other viewers take half of the capacity of both 1 Gbit/s edges.
It is from `test/interop/run.sh test/interop/stills.bench.ts`, at 5294001e and c9ff60c6, which takes 35 minutes.

| Fault | Bridge, 1 Mbit/s | Bridge, 6 Mbit/s | No bridge, 1 Mbit/s | No bridge, 6 Mbit/s | `<moq-watch>`, 1 Mbit/s |
|---|---|---|---|---|---|
| Source killed | 49 / 49 | 53 / 56 | 40 / 1,234 | 385 / 2,018 | 1,732 / 1,469 |
| Source stalled | 49 / 51 | 56 / 52 | 868 / 2,018 | 1,484 / 2,616 | 1,762 / 2,071 |
| Transit relay killed | 36 / 52 | 53 / 57 | 38 / 1,318 | 36 / 1,867 | 1,761 / 1,485 |
| Transit relay stalled | 51 / 50 | 52 / 69 | 201 / 469 | 500 / 734 | 362 / 607 |
| Own relay killed | 48 / 49 | 54 / 49 | **5,167 / 3,385** | **5,054 / 3,422** | stops |
| Own relay stalled | 61 / 52 | 47 / 54 | 1,267 / **over 5,600** | **over 5,600 / 5,105** | stops |

The bridge's figures are the worst of three runs, with the standby 100 ms ahead, in step, and 100 ms behind. Those 72 faults lost three frames and repeated none. One of 12 faults on a line with 1% loss gave **183**, and one of 12 in Firefox gave **116**.
When an edge fails here, the other fills up and usually refuses the main rendition, so the player stays on the bridge. With room there and no bridge, the freeze is 0.8-1.5 s.

### HLS in parts

`test/interop/run.sh test/interop/hls-parts.bench.ts` plays hls.js and Shaka on a secured mesh on loopback. It kills and pauses a source, pauses an ingress, and kills, drains and pauses the players' relay, at four points in a group. Delay is in seconds from a picture's date, which leaves out the encoder. The machine was busy, and a slow start stays in the delay.

| | hls.js, 2 s groups | Shaka | hls.js, 0.5 s groups | Shaka | Faults that froze a player |
|---|---|---|---|---|---|
| Defaults | 3.5-**4.3** | 2.9-3.6 | 2.0-**3.0** | 1.3-2.4 | Only its relay's pause: Shaka for 8-15 s, and hls.js now and then |
| Presets | 4.9-5.1 | 4.9-5.1 | 3.6-3.9 | 3.6-3.9 | None of its relay's pauses |
| Behind nginx | 5.3-5.5 | 4.5-5.1 | | | Neither those nor a source's death |

The targets are 4 s and 2.5 s.

## Other figures

The journal has [each run](release-figures.md), [figures of earlier builds](figures-between-releases.md) for slow uplinks, harder faults at a full relay and moq-relay 0.17.10, and [older ones](earlier-figures.md) for links between machines, the soak and stepped clocks.
