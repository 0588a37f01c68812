# What an HLS player costs

## The problem

A core served 825-950 players of 3 Mbit/s with whole segments, and about 600 with parts, against targets of 2,300 and 1,300. A segment on HTTP/2 cost 1.64 times one on HTTP/1.1, against 1.3.

**Half of that was the benchmark.** It played 120 players, so the core slept between requests, and met each with cold caches. The same build spends 5.4 times the cipher's time on a player at a quarter of a core, and 3.7 times at over half. Its clip also had up to 3.5 Mbit/s. `bench/hls` now fills half a core or more, with 3.0 Mbit/s, and an address for each player. The cipher's share of a profile is the steadiest measure on a busy machine, so changes were compared by that.

## Where a player's time goes

These are µs for each second of a player, on a busy Xeon, from `PERF=DIR bench/hls/run.sh`. The floor is the same part's cost when one segment is sent back to back with warm caches.

| Part | Whole segments | Parts | nginx, whole | Floor |
|---|---|---|---|---|
| The cipher | 137 | 129 | 194, with its library's rest | 118 |
| Copies outside the kernel's sends | 49 | 30 | 123, from its cache's files | 26 |
| The kernel's sends | 126 | 145 | 222 | 80 |
| Reads, sleeping and waking | 43 | 81 | 15 | |
| The rest of TLS and the socket | 39 | 77 | | |
| `net/http`: requests and header fields | 89 | 174 | | |
| Our handler, tokens and accounts | 79 | 205 | 243, for all else | 44 or 176 for these four rows, at nginx's 22 a static file |
| The collector, and the two channels | 25 | 81 | | |
| **All** | **588** | **922** | **797** | **268 or 400** |


With whole segments a player makes 2 requests a second, and with parts 8, of which over half wait. The cipher, the copies and the kernel are what any server on Go's TLS pays, and are within 1.4 times their floors. The rest is flat: no function in it has over 2%.

## Changes

| Change | Gain by itself |
|---|---|
| A segment is one piece of memory, and leaves in full records, 126 KB to a call. It was 50 frames, in calls of 64 KB. | A video segment: 2.71 times the cipher, then 2.56. On HTTP/2, where it also saves a copy: 4.6, then 4.1. |
| A request has a time by which it must end, and no contexts with deadlines. Only a wait makes a timer. | 5% of the profile with parts, then 1.5% |
| `net/http` sets nine deadlines a request, and starts a read to see whether the client has left. `http1Conn` sets two, and reads only if a handler waits for long. | 7%, then 2.5% |
| A playlist with a token is never written out unless it is sent so. Its checksum goes over the pieces. | 8 KB less garbage a reload with parts, and no time |
| A known token is checked for its expiry alone, and a path with no dots for no token. | 3.4%, then 2.4% |
| On HTTP/2 an answer's fields, body and end share a call, where they took three. | A playlist: 124 µs, then 115 |

On an idle AMD EPYC, in three runs each, in turn, with every segment checked and no freeze:

| Players a core | bf16f736 | Now | The packaged nginx |
|---|---|---|---|
| 1,200 with whole segments, in two such sets; 700 at nginx | 1,712-1,942 | 2,236-2,429, with a median of 2,283 | 891-1,279 |
| 600 with parts; 350 at nginx | 832-959 | 967-989 | 624-678 |
| 800 with parts; 500 at nginx | It refused connections | 1,121 and 1,124. In the third run the host stalled, and a request timed out. | 616. In five runs of six it reset a connection. |
| 700 with whole segments, on HTTP/2 | 1,049-1,145 | 1,186-1,384 | |

These extend the cost at half to three quarters of a core to all of it, with admission bypassed. There a segment of 705 KB took 607 µs on HTTP/1.1 and 945 on HTTP/2 before, and takes 541 and 821 now, as medians of nine. So the ratio went from 1.56 to 1.52. nginx, with static files, took about 1,130 and 1,530.

Left to itself, one core of the Xeon let in 940 of 1,300 players of whole segments, in one run. They took 48% of it, and none froze. [A longer rush reaches the limit of 60%](roofline-admission.md#hls-players).

**The price.** A segment no longer shares its bytes with the feed's cache, so a channel with HLS players holds up to 4 MB more at 3 Mbit/s.

## HTTP/2

The library hands each frame of 16 KB from its loop to a new goroutine and back, and copies it once more. That is 27% of a segment's profile, and the client's window updates are a further 6%.

| Times the cipher, for 750 KB | HTTP/1.1 | HTTP/2 | Ratio |
|---|---|---|---|
| Before | 2.71 | 4.57-4.74 | 1.7 |
| **Now** | 2.32-2.56 | 3.95-4.12 | 1.65 |
| The library is told that the client takes frames of 63 KB, and the relay cuts them | | 3.74-3.95 | 1.57 |
| The same with 125 KB | | 3.57 | 1.46 |
| Those, cut into a buffer so that each fills a record | | 4.12-4.30 | 1.65 |

Large frames [were built](hls-large-frames.patch), on c80d72f0, and lost. Beside the build that was kept, 300 players gave 908 a core against 864 with whole segments, and 500 against 509 with parts. For that the library keeps 125 KB for each connection, which has left the cache by the next segment.

## What stands in the way

- **Parts** need a sixth to a quarter less. `net/http` takes 19% of their profile, and our handler 22%, in pieces of which the largest is 1.3%.
- **HTTP/2** needs its frames written by the request's own goroutine, and so flow control of our own.

Both mean a server of our own, and only QUIC has one. Records of our own would save the copies, which are 3 to 10%.
