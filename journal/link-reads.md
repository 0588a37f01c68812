# An edge reads its busy links every 5 ms

**The problem.** With 200 channels and 500 viewers, more than half of an edge's CPU went to the channels.
The relay woke about 1,200 times a second, made 6,000 reads, of which half found nothing, and took a shard's lock for each TLS record.
A frame was copied four times, into memory that had just been zeroed.

## The roofline

These are percent of one core, by `perf`, in `bench/fanout` on a shared Xeon. 75 MB and 15,500 frames come in each second, and 195 MB go out.
A core there moves 8-10 GB/s to or from memory that is not in its own cache, so each such pass over the input costs 0.8.

| | Before | After | Floor |
|---|---|---|---|
| Decrypting | 3.3 | 3.1 | 2.9 |
| The kernel's reads and acknowledgements | 4.0 | 1.9 | 1.0 |
| Copying, zeroing, allocating and decoding | 6.3 | 4.3 | 1.6 |
| Passing frames through the feed, the splicer and the track | 4.5 | 4.5 | |
| The splicers' 3,000 steps a second, and ticks | 3.9 | 4.0 | |
| The runtime's scheduler and collector | 2.8 | 2.5 | |
| Pricing and waking each track's viewers | 1.1 | 1.1 | |
| Sending: the cipher, the kernel and three copies | 16.6 | 16.8 | 16 |
| Sending: the rest | 4.4 | 4.3 | |
| All, with what is not listed | 49.6 | 45.2 | 21.5 |

The floor keeps `crypto/tls`, which copies each record twice. Twice the viewers a core would be 24.8, which leaves 3.3 for all that the relay decides.

## Options

Each ran six times beside the others, on its own core of an idle AMD EPYC machine. Figures are viewers a busy core.

| Option | Runs | Kept |
|---|---|---|
| As before | 1,091, 1,103, 1,096, 1,116, 1,170, 1,123 | |
| A read takes every record at hand, and a large frame goes straight into its own memory | 1,113, 1,165, 1,179, 1,077, 1,131, 1,118 | Yes. It is within the noise here, and 1.7 points in the Xeon's profile. |
| And wide lanes rest for up to 5 ms | 1,275, 1,282, 1,315, 1,358, 1,358, 1,282 | Yes: 17% in all |
| And the heap has huge pages | 1,231, 1,246, 1,326, 1,344, 1,351, 1,305 | No. On the Xeon they gave 5% and 15% in two pairs, and the machine's own setting does that. |

On another such machine, which was slower:

| Option | Runs | Kept |
|---|---|---|
| As kept | 1,037 (profiled), 1,131, 1,170, 1,094, 1,228, 1,196 | |
| Ticks fall on the same multiples of the clock | 1,157, 1,084, 1,179, 1,111, 1,182, 1,196 | No |
| And the thin lane rests too | 1,077, 1,057, 1,118, 1,041, 1,106, 1,101 | No |
| And rests last 10 ms | 1,222, 1,116, 1,182, 1,096, 1,204, 1,144 | No |

On three cores of the Xeon the two kept changes took 744 and 763 to 879 and 907. A transit relay, which doesn't rest, used 0.41-0.46 of a core before and 0.42-0.44 after, in three pairs.

What is left of a channel is mostly cache misses. A frame takes 2.7 µs to pass eight objects that point to each other, and a step 12 µs over 7 KB of state.

| Option | Gain | Kept |
|---|---|---|
| A batch's feeds, splicers and tracks are fetched into the cache first, stage by stage ([patch](link-reads-fetch.patch)) | 1.4 points on the Xeon; 1%, 4% and 1% on a busy EPYC | No: it needs a hook in every layer |
| So is a splicer's state before its step (the same patch) | 0%, 0% and 1% | No |
| The fields that a frame touches lie together, in the feed, the splicer and the filler | 0.4 points in the profile, twice, and none in the total | No |
| Only batches of 128 messages, and not 16, go to the shards' own goroutines | A sixth fewer futex calls on three cores, and no less CPU | No |

Three more rounds of the first two were void, as the host withheld a third of the machine.
Not built: keeping a track's frames from its sink until a batch is full, while nobody takes early frames. It could save 2 points, but the sink times a failure by its last frame.

- **Sleeping between reads would not do.** Go's poller wakes a thread for every arrival, whoever waits. `SO_RCVLOWAT` stops that, and still ends a rest once 128 KB have come, so a failover's burst is not slowed.
- **Spacing the sender's writes** was not built. It would delay every hop, and needs the older relay at the other end to change.
- **A wrong guess:** that skipping the zeroing would save its 0.85. The copy then took the cache misses, and rose from 0.9 to 1.8.
- **Another:** that a buffer of 128 KB would be cheaper than one record's. It had left the cache by the next read.

## The cost

A frame on a busy wide lane waits up to 5 ms, once, at a relay that forwards no video. Lanes with under 100 reads a second don't rest.
Part of the gain is loopback's: a resting socket acknowledges on arrival, which is charged to the sender's core. A real card's receiving is in neither figure.

## Against c47ae07b

The target of twice is missed. These runs of e83ed1e5, which has [one queue](one-queue.md) too, took turns with c47ae07b on an AMD EPYC machine, with the four rows side by side.

| Viewers a busy core | c47ae07b | e83ed1e5 |
|---|---|---|
| 500 on TLS, 200 channels | Lacked groups, 924, 925 | 1,240, 1,084, 1,269 |
| The same on one channel | 1,779, 1,818, 1,811 | 2,222, 1,865, 2,192 |
| 200 on QUIC, 200 channels | Lacked groups, 425, 435 | 566, 529, 568 |
| The same on one channel | 1,052, 1,081, 1,086 | 1,219, 1,183, 1,428 |

That is 1.17 to 1.37 times in the first row. [Another machine](thin-viewers.md#halving-it-missed) gave 1.07 and 1.15.
By the difference between the rows, a channel went from 0.13% of a core to 0.08-0.10%.
The ingress, on seven cores with its 200 sources on WebSocket, took 1.1-1.3 cores in both builds. That is seven times what the channels cost the edge. Its profile is wake-ups: each frame passes three goroutines, and the scheduler alone has 27%.

## A full core

`bench/capacity` ran three times at ff52714d, with TLS and QUIC side by side on an AMD EPYC machine. A run that breaches a promise gives no valid figure.

| | Admitted | Breaches of P1 | Groups skipped | Froze |
|---|---|---|---|---|
| TLS | 825, 836, 990 | 84, 0, 84 | 610, 6, 58 | 0, 0, 51 |
| QUIC | 708, 686, 823 | 30, 30, 30 | 552, 15, 15 | 24, 0, 0 |

Those reports were not kept, but later runs showed two causes. The breaches were [a caption that came twice](bugs/caption-is-repeated-when-its-track-changes-kind.md). In the run that was read, 84 of them came with 42 skips.
The other harm came when every source died, with the movers in: some channels' second copies were late. With the captions mended, two limits alternated three times:

| | Admitted | Hit p99 at a crash, ms | Groups skipped | Froze |
|---|---|---|---|---|
| QUIC to 60% of the core | 720, 771, 819 | 1,200, 1,520, 1,375 | 0, 7, 0 | 0, 22, 0 |
| **QUIC to 45%** | 520, 497, 544 | 740, 750, 665 | 0 | 0 |
| TLS to 60%, in both builds | 855-1,066 | 535-1,215 | 13 and 2, in two of six | 0 |

QUIC's connections send after their turn, so no deadline puts a second copy before the next group. Its work again counts for 35% more, as at c47ae07b, which costs a third of its viewers.

**The harm on TLS** was [traced and mended later](full-core.md). Six more runs alternated with c47ae07b's relay, two at a time:

| | Admitted | Groups skipped | Froze | Breaches of P2 |
|---|---|---|---|---|
| c47ae07b | 835-1,051 | 446 and 91, side by side on a host that withheld its cores | 0 | 13 in the first, before any fault |
| Now | 923-1,144 | 898, 158 and 1, on a quiet host | 47 and 39 | 74 and 87 |

So it is older, but seems worse now. What was skipped was the group in which every source died, and the harm did not follow the number admitted.
A likely cause, not tested: the test of second copies gives viewers the whole core at its sprint's rate, though the links bring 160 channels' copies at that moment. Next, count those as jobs too.
