# Viewers a core, round by round

All figures are from `bench/fanout`: 2 s groups of 60 frames at 3 Mbit/s, loopback with a 1,460-byte
MSS, every byte compared, the server's user and kernel time counted. The unit is viewers a busy core.
Two 32-core EPYC virtual machines were used. The *shared* one ran other work throughout, and single
runs on it differ by 10%. The *idle* one ran nothing else but had slower cores. Compare only within a row.

## Round 1: the kernel's bundles, and one UDP writer

First run: TLS 4,811 against the bare loop's 5,734. The profile showed 35% cipher, 42% `sendto`,
7% copies, and 7.7% for sending each group's notice as a write of its own.

A write of 128 KB plus headers is 131,400 bytes. The kernel sends bundles of 45 packets, 65,160 bytes,
so each write made two full bundles and a third of one packet: 17 bundles a group where 12 would do.
Writes became 126 KB. The bare loop got the same size, or it would not be the limit.

On QUIC every connection shares a socket, and package net lets one writer in at a time. `sendmsg` is a
third of the work, so that would cap QUIC near three cores. Sends now go round that lock.

| Shared machine, alternately | Before | After |
|---|---|---|
| TLS | 3,846, 3,729 | 4,507, 4,155 |
| QUIC | 650, 736 | 836 (the second run hit a race in finishing a stream; see transport.md) |

## Round 2: the notice, and the runners

`Session.Hold` lets the notice ride in the group's first write. With smaller savings in the viewer
package, the ratio to the bare loop went from 0.75 to 0.88 (idle machine, one run each).

| Shared machine | Three runs | p99 after the group is whole, ms |
|---|---|---|
| Bare loop | 5,504, 5,454, 4,897 | 465, 538, 482 |
| Send slots with a runner for every two cores | 4,137, 4,958, 4,669 | 567, 482, 550 |
| The same, never yielding | 4,580, 4,615, 3,870 (refused viewers) | 598, 513, 608 |
| **A runner for each core** | 4,580, 4,979, 4,878 | 467, 462, 420 |

What is left on TLS: cipher 36%, kernel 37%, copies 11%, scheduler 5%. Not built:

- Sealing TLS records ourselves would save two of three copies, about 5%, and 4 KB a viewer. It means
  owning a record layer, key updates included. Not worth that.
- Passing frames to `crypto/tls` ungathered saves one copy, 2.3%, and needs 120 records a group instead
  of 46, which we estimated to cost as much.

## Round 3: QUIC

A quic-go write returns when its bytes are in packets, so each costs goroutine switches.

| Bytes a write | Three runs | KB a viewer |
|---|---|---|
| 20 KB, gathered for each viewer | 620, 623, 659 | 367-391 |
| 64 KB | 689, 705, 754 | 333-445 |
| 256 KB | 802, 776, 839 | 343-440 |

So a group is now joined once for all QUIC viewers and written whole, with no copy of ours. Against
64 KB in a later series: 830, 875, 740 for 909, 764, 718, which is within the noise, and 283-318 KB for 348-458.

An idle connection is 87 KB. The rest is quic-go's copy of each packet until it is acknowledged. Send slots
are paced by the cores, but QUIC's work happens later on other goroutines, so the slots started nearly
every viewer at once. It gets worse with more cores. On 8 cores and 1,600 viewers:

| | Three runs | KB a viewer |
|---|---|---|
| Unpaced | 619, 669, 433 | 330-437 |
| At most four sends a core in the transport, each place held up to 40 ms | 736, 703, 707 | 161-187 |
| Unpaced, second series | 708, 485, 571 (lost 10 groups) | 362-419 |
| **Slots paced at 2.2 Gbit/s a core** | 702, 719, 786 | 197-233 |
| At 1.8 Gbit/s | 721, 794, 692 | 175-234 |

The limit in the transport looks best only on loopback. A distant viewer holds its place for the whole
40 ms, which allows a quarter of the rate needed, and the wait is hidden from the slots' window. Pacing
does not depend on the round trip. The best rate was 2.4 Gbit/s, since 2.2 lengthened the window on 2 cores.

Wrong guess: that the one goroutine reading the UDP socket would limit scaling, and would need
`SO_REUSEPORT`. On 16 cores it was 2.3% of the relay's time. Browsers acknowledge differently, so this
may come back.

## Round 4: stale groups on QUIC

With 3,200 QUIC viewers on 16 cores some groups went stale. It was a real loss: it happened on an otherwise idle machine too.
The fixed pace of 2.4 Gbit/s a core was twice what those cores could do, so hundreds of sends were under way at once.
Their acknowledgements waited for a core, or overflowed the socket's 8 MB. The pacer for the network took that for a
jam and slowed down, and the last viewers' groups missed their budget.

Now a QUIC send starts only while at most one goroutine for every two cores waits to run, with a floor so that other work
cannot starve it. That needs no figure for the machine, and still does not depend on the round trip.

| 16 cores, alternately; 12,800 groups a run | Stale | Window, s | KB a viewer |
|---|---|---|---|
| Fixed pace | 283, 2, 0 | 1.32-1.49 | 238-246 |
| By waiting goroutines, first form | 0, 1, 0 | 1.30-1.33 | 183-190 |
| Fixed pace, second series | 644, 175, 107 | 1.48 | 145-179 |
| **By waiting goroutines, with the floor** | 0, 5, 0 | 1.18-1.31 | 141-190 |

The relay used 60% of its cores there, with admission by capacity switched off. The few groups that remain are that overload.

## Round 5: QUIC's memory

On 2 cores with 400 viewers, three runs each, three trials at a time on an idle machine with slow cores. The *ledger* is the
tracer that then let groups finish in order and in time; quic-go allocates an event for each packet to feed it. It has since been replaced.

| | Viewers a core | KB a viewer |
|---|---|---|
| Fixed pace | 466-497 | 242-248 |
| A lower fixed pace, 1.4 Gbit/s | 458-476 | 231-238 |
| Start when at most 3 goroutines a core wait | 442-499 | 214-241 |
| At most 1 | 455-482 | 205-216 |
| None | 458-490 | 199-202 |
| Fixed pace, `GOGC=30` | 381-410 | 140-164 |
| Fixed pace, no ledger | 567-643 | 221-232 |
| None waiting, no ledger | 582-591 | 200-216 |
| The same with `GOGC=30` | 508-551 | 129-138 |

So 128 KB is out of reach: even the best row misses. Half of the figure is the collector's headroom, and
shrinking that costs up to a fifth of the viewers. We had guessed that fewer sends at once would also be faster, through warmer caches. They were not.
On fast cores the new pace saves no memory at all (211-261 KB against 201-227). On a real path there is more: quic-go keeps a copy of each packet for a round trip.

## Round 6: the tail of a transit hop

The suspects were the collector and the engine's one lock. 800 channels of 3 Mbit/s take about 60% of 2 cores, and the engine is a
tenth of that. Marking takes 20-30 ms every 3 s. But p99 followed something else, the relay's page faults.
The live heap swings from 0.9 to 1.2 GB within each group, so the collector's goal swung by 600 MB, and the runtime
kept returning memory and taking it again. On a virtual machine that is dear.

| Idle machine, three runs each | Page faults in about 10 s | p99 of a hop, ms |
|---|---|---|
| Before, with the probes on the viewers' cores (four runs) | | 6.2, 9.5, 11.2, 12.1 |
| The probes on their own | 18,000, 60,000, 110,000 | 4.8, 5.1, 13.0 |
| `GOGC=300` | 6,000, 64,000, 211,000 | 1.8 (a third of the channels had failed), 15.9, 13.1 |
| Before, second series | 8,000, 50,000, 95,000 | 12.5, 69.6, 50.8 |
| **The goal follows the heap's peak** | 190-280 | 2.6, 3.2, 3.7 |
| The same, and frames cut from 256 KB slabs, to cheapen marking ([patch](fanout/slabs.patch)) | 1,300-3,300 | 3.9, 4.0, 4.0 |

What is left is probably marking, which takes about 1% of the time and so sits just at p99. On 4 cores p99 was 1.3 and 3.4 ms,
and 45 in a run that the host starved.

## Round 7: the copies on TLS

The profile is cipher 43%, kernel 39%, copies 8%, and all the rest of the relay under 10%. A viewer's group makes 3.5 allocations,
and its frames none. The ideas that round 2 only estimated were timed, without the kernel, as µs for a group of 750 KB.
A whole send is about 370.

| | Three medians of 3,000 |
|---|---|
| The bare loop | 193, 165, 165 |
| **Frames gathered behind each QMux header** | 209, 183, 180 |
| Headers as TLS records of their own, frames ungathered | 208, 181, 179 |
| The same from a group that was joined once | 205, 179, 174 |
| Records sealed by us, in place | 188, 161, 163 |

Only the last gains more than 2%, and 5% is still not worth owning a record layer.

## Traps in measuring

- A frame's delay at a viewer says nothing about a transit hop, because a loaded edge batches. The
  benchmark times the same frames at two idle edges, on either side of the loaded hop.
- With 800 channels the heap grows for 15 s, and first touches of memory were 30% of a transit relay's
  time. Warm up for eight groups or more.
- Viewers that subscribe before the routes arrive are rightly told `unavailable`.
- Five of 24 transit runs had channels go `unavailable`, four of them the first on a new virtual machine. Memory there can take 3 s
  a gigabyte to touch, and each relay needs 300 MB a second at first. Nine runs with thin channels did not repeat it. It was not traced further.
- On a machine loaded ten times over, 18 stock WebSocket viewers of 2,400 once lost group after group and were told `unavailable`. The guess
  was that a slow answer to the ping after a lost group passes for a slow line. A test of that in virtual time lost nothing, so the cause is unknown.
- With 400 viewers, memory a viewer is mostly the relay's fixed cost.
