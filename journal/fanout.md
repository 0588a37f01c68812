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

Only the last gains more than 2%.

## Round 8: our own TLS records, built and removed

e4f8601 sealed records in the socket's queue, and left only the handshake to `crypto/tls`. db753ad removed it; revert that to have it back.

| Idle machine, 2 cores, alternately | Viewers a core | Of the bare loop | KB a viewer |
|---|---|---|---|
| **`crypto/tls`** | 3,204, 3,366, 3,443 | 0.81, 0.86, 0.87 | 27-28 |
| Our own records | 3,755, 3,839, 3,767 | 0.84, 1.02, 1.05 | 21-22 |

That is 12%, where round 7 predicted 5%, and it would meet the target. It stays out because a second record layer, with its own key updates
and alerts, would have to follow every fix to the standard one.

Without it the gap to the bare loop has no single cause. In samples of `perf`, 32,100 against 27,100: copies 1,300 more, kernel 900, cipher 600, and 2,200
spread over the runtime and our code. A relay with one viewer already uses 3% of a core, mostly to wake for its timers. Larger QMux records would save one
copy, but a slow line's viewer would then see nothing for as long as a record takes; they were not built.

## Round 9: less between the bursts

Each of these came from a profile, and was not timed by itself.

| Finding | Change |
|---|---|
| A tenth of a relay's time went on waking for each viewer's keep-alive, idle timer and loss probe | A ping rides in a group's write, and timers share wake-ups |
| With several channels each send read its group from memory afresh: 12-15% of the time | Neighbours who watch one track go together: 8-10% |
| Half of a viewer's memory was the collector's headroom | A lull collects early where that is cheap, but never behind a collection that is under way |
| An ingress short of CPU filled 800 sources' windows, 6 GB, and forwarded nothing | A session stops reading while a stream's reader lags by 64 KB |

The last first spared streams of which under 1 KB had been read, since a group may wait for its track's info. But a starved relay's readers are
the ones that have not started. Now such a reader says so (`Postpone`), and one that is stuck is waited for 5 s.

QUIC still takes 172-267 KB a viewer. With 200 viewers on a core, each had about 50 KB of live heap and 25 KB of stacks. quic-go's copies of packets in flight
added 42 KB, and its garbage and the holes that handshakes leave about 85 KB. None of the four is ours to change without a fork.

## Round 10: a link's writes

Wrong guess: that marking sets the transit hop's p99. Matched against the collector's trace, three quarters of the frames over 2 ms met no collection.
The relay switched threads 10,000 times a second, because each TLS record was a blocking write, long enough for the runtime to hand its core on.

| 800 channels on 2 cores, alternately | Cores used | p99 of a hop, ms |
|---|---|---|
| A blocking write for each record | 1.15, 1.14, 1.14 | 2.1, 2.1, 1.4 |
| The same with a scheduler slice of 0.2 ms in place of 2.8 | 1.25, 1.22, 1.26 | 2.7, 1.7, 2.2 |
| One raw write for each batch ([trial](engine/transit-trials.patch)) | 0.86, 0.80, 0.86 | 2.0, 1.4, 1.7 |
| Both | 0.98, 0.94, 0.97 | 2.0, 1.7, 2.9 |
| Second series: blocking | 1.28, 1.30, 1.25 | 2.2, 5.3, 9.2 |
| Second series: **`socket.Conn.Send`** | 0.91, 0.89, 1.01 | 3.5, 3.2, 2.5 |
| `GOGC=250`, whose heap was still growing | 1.28 | 12.8 |

The saving in CPU holds in every pair. The tail differs more between machines than between rows. On 4 cores it is under 1 ms.

## From 2 to 16 cores

One relay on 16 cores carried 2,803 viewers a core, and one on 2 cores 3,791. Eight relays of 2 cores each, which share nothing, carried 2,941-3,524 when run
at once. So most of the loss is the machine's, and the bare loop loses as much.

## Traps in measuring

- A frame's delay at a viewer says nothing about a transit hop, because a loaded edge batches. The
  benchmark times the same frames at two idle edges, on either side of the loaded hop.
- With 800 channels the heap grows for 15 s, and first touches of memory were 30% of a transit relay's
  time. Warm up for eight groups or more.
- Viewers that subscribe before the routes arrive are rightly told `unavailable`.
- Memory on a new virtual machine can take 4 s a gigabyte to touch, and a relay with 800 channels needs 300 MB a second at first. The kernel then had 160% of a
  transit relay's 200%, and channels were rightly told `unavailable`. The benchmark now touches memory first.
- Two other failures of transit runs have no proven cause. In one series, half of the runs lost one to six channels about 8 s in; 23 runs since the
  ingress keeps the timestamps of opening groups that overtake each other have not. And once, on a congested host, every channel stopped at the ingress; 36 tries did not repeat it.
- On an overloaded machine, stock WebSocket viewers lost group after group because a slow answer to a ping passed for a slow line. Since that was fixed, 14 runs
  beside six busy processes a core lost nothing. With 600 viewers there the relay lacks the CPU, and half or more of the groups go stale.
- `--capacity` does not switch off the refusal of newcomers on cores that are a third busy. Viewers that ask again every second or two can themselves keep a
  relay there: with 6,250 on 2 cores it was 36% busy while they asked, and 17% once they stopped.
- With 400 viewers, memory a viewer is mostly the relay's fixed cost.
