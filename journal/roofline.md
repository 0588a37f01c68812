# How near the relay is to its floor

**All three targets are missed.** The first is 1.14 times the floor, so it leaves almost nothing for what a relay decides. The other two are not ruled out, but no single cause stands in their way.

| Measure | Target | c47ae07b | ed1b383a | Reached | Cost over the floor |
|---|---|---|---|---|---|
| Viewers a busy core, TLS, 200 channels | Twice | 1,055, 1,008, 1,213 | 1,344, 1,226, 1,449 | 1.19-1.27 times | 2.0 |
| A thin group in `bench/thin`, µs | Half | 114, 103, 93 | 102, 93, 84 | 0.90 | 3.7 |
| The same at full density | | 124 (void), 103, 110 | 90 (void), 77, 83 | 0.75 | 3.1 |
| One channel on TLS, over the bare loop | 0.85 | 0.76, 0.72, 0.83 | 0.82, 0.71, 0.79 | 0.71-0.82 | 1.3 |

The builds ran side by side on an idle AMD EPYC virtual machine of 32 cores, over loopback, with every byte checked. Thin figures cover 20 s.
*Full density* is `scenarios/fanout/thin.yaml` with 19,500 viewers, 600 channels and `sample: 15s`, on an edge of six cores with `--egress 750Mbit`. Its last pair ran under `perf`.

Its load had only four cores, and was often late. In the void run, P2 was breached by this build and by its predecessor, with 12 and 10 groups skipped, and not by c47ae07b.
In a fourth run the host withheld 431 core-seconds, and all three breached P2 and P4. c47ae07b then skipped 15,016 groups, the predecessor 2,737 and this build 9,072.

## The machine

| On one core | |
|---|---|
| AES-GCM: sealing; opening | 4.5; 4.6 GB/s |
| Copying 16 KB: within the cache; from memory; to memory | 82; 15; 11 GB/s |
| A load that misses the cache, and depends on the last | 153 ns |

It has no counters of cycles or misses. The profiles are `perf record -e cpu-clock -g -C CORES`, sorted by call stack, and `perf` adds about a tenth.
Some kernels also zero a socket's pages, which took another 2 to 6 points of the first profile on a second machine.

## 500 viewers of 200 channels

78 MB come in each second, and 195 MB go out. These are percent of a core.
The floor is a bare TLS loop that sends the pictures in ten batches, which took 17.4 (`bench/fanout --subjects limit-stream --tracks 1 --viewers 500`).
To that come the kernel's reads, opening the input (1.7), writing it to memory (0.7) and reading it back (0.5).

| | c47ae07b | Now | Floor | Why more |
|---|---|---|---|---|
| The cipher, both ways | 10.1 | 9.7 | 8.2 | Sound, and small records |
| The kernel's sends, with loopback's receiving | 9.1 | 9.2 | 8.5 | Sound and captions have writes of their own |
| The kernel's reads | 4.4 | 1.9 | 1.9 | |
| Copying and zeroing | 4.7 | 4.1 | 2.4 | `crypto/tls` takes one slice and reads into its own buffer, and Go clears new memory |
| The rest of the viewers' turns | 5.1 | 4.6 | | About nine for a viewer's group, each of which finds its state out of the cache |
| Decoding and allocating frames | 4.0 | 2.9 | | 15,500 a second |
| Passing them to their tracks | 3.3 | 2.6 | | 1.7 µs each, or 11 misses |
| The splicers' steps | 3.8 | 3.7 | | About 3,400 a second, of which 2,400 are the look every 250 ms |
| Ticks, prices and waking | 1.7 | 1.5 | | |
| The runtime, and the rest | 4.4 | 3.4 | 1.2 | Collections are 1.5 |
| All | 50.5 | 43.6 | 22.2 | |

Twice the viewers would be 25.3. The first four rows already take 24.9, and only [our own records](own-records.md) or [another cipher](wide-cipher.md) would shorten them much.
Halving all the other rows would give 34, or 1.5 times. That needs splicers whose rules state their deadlines, and tracks that take frames by the batch.

## A thin group

These are µs for a viewer's group of 5 KB. The floor is a bare TLS loop that sends them all in one burst: 22 to 26 in three runs (`bench/fanout --subjects limit --tracks 1 --bitrate 20000 --viewers 4000`).
It has no channels, and no viewer on QUIC, whose acknowledgements it would have to read.

| | `bench/thin`: c47ae07b | Now | Full density: c47ae07b | Now | Floor |
|---|---|---|---|---|---|
| The kernel's sends, with loopback's receiving | 20.5 | 19.9 | 20.2 | 18.7 | 19.0 |
| The cipher and copies | 3.2 | 3.2 | 3.0 | 2.8 | 2.5 |
| The rest of a turn | 29.6 | 21.2 | 32.4 | 19.7 | |
| The channels: their link, frames, steps and ticks | 20.7 | 19.5 | 14.3 | 13.9 | |
| QUIC's receiving and timers | 6.6 | 6.3 | 9.5 | 6.5 | |
| Probes, and TCP's expiries | 2.1 | 3.8 | 2.4 | 3.2 | |
| Questions for the clock | 2.2 | 2.0 | 3.3 | 3.7 | |
| The scheduler, and its monitor | 10.5 | 9.4 | 12.6 | 8.7 | |
| The collector, which ran once or not at all | 3.1 | 4.2 | | | |
| The drill's reading of metrics, and the rest | 8.4 | 5.7 | 2.9 | 0.9 | 4.0 |
| All | 107 | 95 | 101 | 78 | 25.5 |

Half would be 54. With no turns and no scheduler at all, `bench/thin` would still take 64.
The 70 µs above the floor are as long as 460 misses, and no function of ours but the [footprints' fetching](footprints.md) has 1% of them.

## One channel

These are percent of a core for 600 viewers of whole groups.

| | c47ae07b | Now | The bare loop |
|---|---|---|---|
| The cipher | 7.5 | 7.2 | 7.9 |
| The kernel's sends | 8.5 | 8.8 | 8.1 |
| Copies: three, against two | 2.2 | 2.3 | 1.5 |
| The rest of the turns | 2.4 | 2.3 | |
| Collections | 0.5 | 0.6 | |
| The link, ticks, timers and the scheduler | 2.2 | 2.4 | 1.1 |
| All | 23.4 | 23.6 | 18.6 |

85% would be 21.9. The third copy puts each record behind its stream's header, and [avoiding it costs as much](fanout.md#round-7-the-copies-on-tls).
Most of the last row does not grow with the viewers, so a fuller core should come nearer. That was not measured.

## A full edge wakes fewer cores

**The problem.** An edge of several cores woke one for nearly each acknowledgement, each few turns and each few frames. `bench/thin` hides that, since it has two.
These are µs for a group at full density. Each row includes those above, and the last ran beside the second, which then gave 91, 89 and 83.

| Change | Runs | Its gain alone |
|---|---|---|
| As before | 97, 103, 94 | |
| QUIC's sockets nap when they are busy together. Each used to count only its own datagrams. | 91, 89, 84 | 6 to 13% |
| A runner works alone on thin groups, and another joins every 2 ms. After 8 ms behind, all do. | 86, 86, 81 | 4 to 6% |
| A shard's goroutine is woken for 16 messages of its own, and not for 16 in the batch | 85, 84, 75 | About 2%, which is within the noise |

The second row also has two small changes, whose gains are the profile's:

- `/proc/net/dev` is read without telling the scheduler. Each read had set the runtime's monitor polling. That took 3.2 µs a group and now 0.4 on a busy host, and 0.4 either way on an idle one.
- A group's frames are fetched together before their times are read: 0.7 µs to 0.4.

**The cost.** From about 1,000 datagrams a second, one can wait 2 ms to be read. A thin turn that blocks holds the next for 2 ms.
In the runs that were not void, raw lateness stayed at 315 ms, and its p99 at 635-655. A core served 1,203-1,415 viewers of video on QUIC, against 1,148-1,371.
With half of each of three cores taken away in slices of 3 to 30 ms, nobody skipped, and p99 was 224-275 ms with the last two changes and 248-305 without. A host that withholds its cores is not quite the same, and was not tried.

## What failed

| Idea | Result |
|---|---|
| Profile-guided compilation, from profiles of both benchmarks | None: 92, 97 and 88 µs against 94, 97 and 86, and 1,288-1,328 viewers against 1,288-1,355 |
| A footprint for QUIC's acknowledgements ([patch](roofline-acknowledgements.patch)) | 1 to 2 µs on a busy host, and none on an idle one. On loopback they come while the connection is still in the cache, so a real line may differ. |
| Touching each page of a batch before it is gathered | 0.5 points off the copy, and none off the total |
| Checking TCP's last expiry just after the next write, while the socket is in the cache | 0.8 µs off the timers, and more than that on the turn |
| A third as many UDP sockets, with the shards' ticks in step, in place of shared naps | 78, 85 and 78 µs, which is no better. A full core of QUIC needs its socket. |

**A wrong guess:** that `bench/thin` would show what a full relay spends. The changes gain 10 to 16% at full density, and 1 to 4% in the benchmark.
