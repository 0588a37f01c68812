# Where a viewer's microseconds go, and what took some away

**The problem.** A thin group cost 110-130 µs against a floor of about 22, a core served 500 viewers of 200 channels at 2.5 times its floor, and no function of ours had 1% of either.

**The cause.** On a Xeon virtual machine a load that misses the cache takes 180-260 ns if it depends on the last one, and 18-33 ns if it does not. Reading the clock takes 100 ns.
A turn follows about 25 objects, and a frame ten, pointer by pointer. A turn cost 55 µs even in the hottest channel's burst, where its code is in the cache.

## A thin group

These are µs for one viewer's group in `bench/thin`, by `perf`, on a busy Xeon. The first column is af014e68, and the second 6a8f097e, from a later run in which the kernel cost the same.

| | Before | After | Floor |
|---|---|---|---|
| The kernel's sends, with loopback's receiving | 14.2 | 14.6 | 14 |
| The cipher | 2.9 | 2.7 | 2.5 |
| Fetching footprints | | 3.6 | |
| Taking a turn from the queue | 4.4 | 4.8 | |
| Its notice and pulse | 7.4 | 3.1 | |
| The transports' own code | 10.0 | 5.2 | 1 |
| The meter, the cursor and the rest of a turn | 8.8 | 6.9 | 1 |
| Probes; TCP's expiries | 4.3; 1.5 | 2.3; 1.2 | |
| QUIC's acknowledgements and timers | 10.5 | 8.7 | 3 |
| Questions for the clock; growing stacks | 4.4; 1.4 | 4.4; 0.2 | 1.5 |
| The 200 channels: frames; steps; the link, ticks and tracks | 7.2; 9.2; 8.0 | 3.0; 7.0; 7.4 | 1.5 |
| The runtime's scheduler; its collector | 14.8; 3.0 | 13.0; 2.6 | |
| The drill's reading of metrics; the rest | 5.2; 3.9 | 5.2; 4.7 | |
| All | 121 | 101 | 24 |

A group takes 0.74 `sendto`, 0.43 `sendmsg`, 0.42 `recvmmsg`, 0.8 `getsockopt`, 1.0 `epoll_pwait` and 0.6 `futex`, as counted before the changes.

## 500 viewers of 200 channels

These are percent of a core in `bench/fanout`, on the same machine.

| | Before | After | Floor |
|---|---|---|---|
| The cipher, both ways | 11.1 | 11.0 | 11 |
| The kernel's sends | 7.2 | 6.3 | 6.3 |
| Framing and copying for viewers | 6.2 | 1.5 | |
| The rest of their turns, and probes | 4.1 | 2.3 | |
| Reading links: the kernel, `crypto/tls`'s copies, allocating and decoding | 8.6 | 7.2 | 3.1 |
| Frames; steps; footprints | 5.4; 4.7 | 1.9; 2.9; 1.4 | |
| Tracks, prices and ticks | 2.0 | 1.8 | |
| The runtime, and the rest | 3.6 | 5.2, with 1.7 for first making huge pages | |
| All | 52.9 | 41.6 | 20.4 |

## What each change gained

Each pair ran side by side. Gains are the profile's, since whole runs differ by more.

| Change | Gain | Kept |
|---|---|---|
| A subscription lists the objects that its turn touches, and loads them all first (`core/footprint`) | 3-4 µs, after its own 2 | Yes |
| So does a feed, for a batch of frames | 2.7 µs; 3 points with 200 channels | Yes |
| So does a splicer, for a step | None for a thin track; about 1 point with 600 tracks | Yes. A step waits mostly for its code. |
| Memory in use is moved to huge pages | 7-9 µs, in three pairs. None on an EPYC, in two pairs on a busy host. | No, since the manual's setting gives huge pages anyway. [The patch](huge-pages.patch) has it, and the figures here include it. Making them took 6% of an edge with 200 channels just after its viewers had joined, 2% soon after, and 0.3% in a longer run. |
| Thin frames are joined once for a track's viewers | 2 µs, for 170 bytes more garbage a group | Yes |
| Alarms are in slots of 1 ms, and writes reach the Room through a journal, so a turn takes each shared lock once | 1 µs on two cores | Yes |
| The viewers that a track wakes are sorted outside the lock, and are one entry of the queue | 1.3 µs, with the end of QUIC's own queue | Yes |
| Probes share timers, and are not sorted while none has failed | 1.8 µs | Yes |
| A new price cancels the old one before the Room's tables are redone | They had cost 1 µs, and 0.8 points | Yes |
| [Records are sealed by the relay](own-records.md) | 0.6 µs; 4.7 points | No, though the figures here include it |
| Handshakes and requests on TCP reuse goroutines | 1.2 µs; 3-13% of a join | Yes |
| Splicers take their routine looks together, every 125 ms | 1 µs | No: it would move every seeded test's timing |
| Links are read every 20 ms, and not 5 | 9%, in one pair | No: failovers and early frames would wait |
| One thread | 22% and 12%, in two pairs | No. Only a relay that is nearly idle could. |

## Whole runs

The targets of twice the viewers, half a thin group and a join of 0.5 ms are missed. These took turns on an idle AMD EPYC machine, with the four rows side by side. 68832e9a still sealed its own records, which matters to the first two rows.

| | c47ae07b | 68832e9a |
|---|---|---|
| Viewers a busy core, 200 channels | 983 and 1,036; four runs lacked groups | 1,071-1,195, in six |
| One channel, over the bare loop | 0.78, 0.82, 0.78 | 0.75, 0.86, 0.87 |
| A thin group, µs | 128, 122, 129 | 107, 103, 110 |
| A join on TLS, µs | 1,405, 972, 920 | 845, 767, 837 |
| On WebSocket | 1,021, 999, 1,031 | 810, 810, 967 |

Against af014e68 such a machine's host withheld its cores in five runs of six, and no gain showed: 107-126 µs against 108-128. One of the new build's runs there breached promises, with 812 s of its cores withheld.

**Without its own records, the build gains nothing on af014e68 in `bench/fanout`,** whose 12 s of warm-up end while huge pages are being made. These ran side by side on the Xeon.

| Viewers a busy core | c47ae07b | af014e68 | Now | With its own records |
|---|---|---|---|---|
| After 12 s | 1,079, 1,056, 1,032 | 1,242, 1,226, 1,224 | 1,239, 1,224, 1,204 | |
| After 28 s, once | | 1,201 | 1,275 | 1,420 |

## What stands in the way

**Deciding once for a whole cohort was not built.** All that is ours in a turn, footprint included, is now 24 µs of 101, and the cursor's decisions are about 2 of those. With no turns at all a group would cost 60.
A second path for viewers in step could save about 10, and would repeat the rules of P1 and P3.

- **Waking.** The edge wakes from idle about 1,000 times a second, 690 of them for QUIC's socket, and each costs about 25 µs and leaves the caches cold. A fuller relay shares that among more viewers.
- **Steps.** Seven of a track's ten and a half steps in a group are the look every 250 ms. Fewer need every rule to state its deadline.
- **Twice the viewers a core** of the first column would be 26 points, of which the cipher and the kernel take 20.
- **A join on TLS** is 31% P-256 and hashes, for the key exchange, the certificate and the token. The kernel and page faults take 12%, and allocation 7%. Nothing else has 2%.
- **An ingress** took 0.73 of three cores for 200 sources, or 47 µs a frame. The kernel and the cipher are a quarter of that, the scheduler 14%, and the rest is misses. Nothing was changed there.

## Wrong guesses

- That footprints would halve a turn. They took a tenth off: a turn also runs through more code than the core's first cache holds, and the kernel's send evicts that each time.
- That a failover's second copies were dear for their page faults. In one profile they took none, and 1.2 ms a megabyte.
