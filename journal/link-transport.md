# Links: one TCP connection, several, or QUIC

A link carries hundreds of feeds over a long path. A lost packet holds up all that shares its connection, and an edge
that sees frames stop may switch sources for nothing. In a failover, a link that was idle must deliver every
group in flight at once. So two things count: the tail of a live frame's delay, and the time for a cold burst.

All figures are from `bench/link` between three pairs of 2-core VMs (AMD EPYC, Linux 7.3, MTU 1500), with an 80 ms round
trip and 0.5% loss each way. Traffic passed through tunnels that use the VMs' cores. Ranges are over the three pairs, in ms.
Delay is beyond the least seen. A burst's time runs from the request to its last whole group, so it includes one round trip.

## First round

Feeds were hashed over the connections (commit 96474de). QUIC is quic-go 0.66 with a stream a feed, and is still in the
benchmark as `-quic`. Runs lasted 16-60 s.

| | 20 feeds of 70 B frames, p99.9 | 800 such feeds, p99.9 | 20 feeds of 3 Mbit/s, p99.9 | Cold burst, 400 x 4 KB | Cold burst, 20 x 750 KB |
|---|---|---|---|---|---|
| QUIC | 86-92 | 15,800-16,400 | 14,800-15,200 | 3,900-6,900 | no group in 8 s |
| 1 TCP, CUBIC | 113-129 | 20,300-21,300 | 15,200-15,400 | 5,600 to over 8,000 | 2-3 groups in 8 s |
| 1 TCP, BBR | 90-151 | 333-348 | 372-389 | 529-735 | 1,378-1,435 |
| 4 TCP, BBR | 107-113 | 221-269 | 306-333 | 484-569 | 910-913 |
| 16 TCP, BBR | 116-122 | 164-171 | 261-288 | 375-405 | 760-892 |

QUIC was expected to win, since a loss holds up only its own feeds, and it does on a nearly empty link. But congestion
control decides everything else. CUBIC and quic-go, which has no BBR, both take random loss for congestion and carried 2-3 Mbit/s.
This says nothing against a QUIC stack that has BBR.

## The tail was not loss

A p99.9 of 340 ms is four round trips, far too common for a packet lost three times. BBR cuts its window to four packets for
200 ms every 10 s, to measure the round trip. Setting a socket to Reno and back restarts BBR and that timer, and keeps the window.
Doing so every 7 s, and nothing else, took the p99.9 for 800 feeds on one connection from 333-348 to 83-90, which confirms the cause.
More connections had only been diluting it.

A lane restarts BBR only when it has kept up, so one that fills the path is still drained. How this shares a full path with other
traffic was not measured.

## Cold bursts

| Step | 400 x 4 KB | 20 x 750 KB | The same beside 20 live feeds of 3 Mbit/s |
|---|---|---|---|
| Restart every 7 s (1 connection; 4 for video) | 602-1,066 | 992-1,021 | |
| 2 MiB of padding a lane when the link comes up | 196-291 | 342-1,205 | 368-4,417 |
| Restart every second instead | 195-608 | 392-978 | 480-870 |
| Restart every 7 s, and when a burst begins | 189-287 | 347-963 | 598-953 |
| Never restart during the repair of a loss (kept; with the governor below) | 176-540 | 347-508 | 369-603 |

The first row is first bursts only, and the rest hold second bursts too. The last row is 30, 12 and 12 bursts; 29 of the 30 took
271 ms or less.

The 4 s bursts came from a lane whose BBR had taken the live feeds' rate for the path's. Restarting every second cured that but made
the usual burst slower, which was a puzzle until it was clear that a restart during loss repair forgets the window to go back to.
Eight wide lanes were no better than four (274-1,158).

## A narrow path

All of that was on a path with no bottleneck. With a 100 Mbit/s cap, 10 live feeds of 3 Mbit/s and the 15 MB burst (1.8 s at best),
wide-open windows overflowed the router's 50 ms buffer, and live frames were resent again and again.

| | Live p99 | Live max | Burst |
|---|---|---|---|
| Plain BBR, 4 connections | 495-615 | 599-923 | 2,027-3,900 |
| Warm windows | 661-1,092 | 980-1,507 | 1,982-3,272 |
| Bursts held to twice the bytes delivered in a round trip | 496-584 | 680-839 | 1,925-2,054 |
| To 1.25 times, once a queue is seen (kept) | 239-361 | 554-689 | 1,942-2,127 |

This is still the weak case: live video is late by up to 0.7 s while a burst saturates a lossy path. The governor also always lets a
quarter of its limit through, so that a queue kept by others can't stop a failover. That floor was tested only in a model.

## What was chosen

TCP with BBR: one thin lane and four wide ones. Hashing every feed over four connections would have split small frames
over four times the TLS records (see [link-bytes](link-bytes.md)). So a feed starts on the thin lane and moves once, at its first large
frame. A move in that one direction needs only a fence that the wide lane's reader waits at. Moving feeds back and forth between a live
lane and a burst lane was considered and not built: the live reader must never block, so it would need a buffer for each feed.

## Silence

A lost heartbeat on one connection is about 280 ms of silence, and one lost twice is over 400, so a 300 ms limit for each connection
would often be wrong. The limit is 300 ms for all connections together, and four round trips more for one alone. Sixty links on the lossy
path, idle or lightly loaded, for five minutes each, gave one false quiet and no false down.

Each end says that it is deaf, instead of the other timing echoes. An echo takes losses both ways, and needs a second timer.

## The details at 85d7d45d

The manual gives only the outline of these.

**Links**

Two relays have at most one link, which works in both directions. It consists of several TCP connections, called *lanes*, so that control messages and small frames don't wait behind large ones.

| Lane | Carries |
|---|---|
| 0 | Heartbeats, [route adverts](../docs/routing.md) and requests |
| 1 | Mesh feeds whose frames are small |
| 2 to 5 | All other mesh feeds |

Each lane uses mutual TLS 1.3, with the ALPN token `hitless-mesh`. A second token, made from the mesh's token keys, keeps a peer from waiting behind strangers who offer the first. A relay's name is its certificate's common name, and its links close when that certificate expires or its authority is removed. After a reload, a `Certificate` message proves the relay's present one. A malformed or oversized message closes only its own link.


Each end sends a heartbeat every 100 ms. After 300 ms of silence the link is *quiet*, and edges also fetch from standbys. After 1 s it is down. An end that hears nothing says so in its heartbeats, so both ends see a one-way failure.


Times are on the sender's monotonic clock. The receiver converts them with an offset measured from heartbeats, so a group's age includes its time in every queue. On an asymmetric path, the error is half the difference between the two directions.
