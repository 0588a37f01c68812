# Bytes on a link

Bytes between relays may be 1.15 times the media. That is trivial for video, but a 20 kbit/s channel has 83-byte frames, which
leaves 12 bytes each for everything: headers, reports, TLS records (22 bytes each) and heartbeats.

The figures are copies of the media, from `hitless drill` with 12 relays in 3 regions, 200 such channels and 1,200 viewers, for 40 s.
Each is one run, on a busy machine.

| Small writes wait | Feed and slot (3 bytes), then the moq-lite frame; written at 512 bytes | Packed headers; written at 1,200 bytes |
|---|---|---|
| 1 ms | 1.216 | 1.149 |
| 10 ms | 1.190 | **1.107** |
| 25 ms | 1.187 | 1.101 |

The first guess was that TLS records were the cost, and that waiting longer would do. It gained under 3 points. The forgotten part was
the frame's own moq-lite header, 4 bytes or more that the media's size doesn't include. Nearly all of the 7 bytes repeat the
feed's previous frame, so both ends now remember that, and a frame costs 3.

The table of previous frames has a fixed size and is indexed by the low bits of the feed's number. A map would need both ends to agree on when a
feed is forgotten, across two connections. A collision only costs a full header.

The aim had been under 2 ms a hop for everything, but at 1 ms the result sat on the limit. So small writes wait up to 10 ms, unless they
end a group or tell of a fault. Whole groups arrive no later. Small frames streamed to a viewer can be 10 ms a hop later.

An idle link costs about 1.2 KB/s in heartbeats, both ways together, so a mesh with very few thin channels is over the limit whatever the frames cost.

## The details at 85d7d45d

The manual gives only the outline of these.

**Mesh feeds**

A mesh feed always sends a progress report for each group, and for each frame that its publisher holds back. It sends frames only on request, starting from any cached group. The nearest relay that has the group answers, which keeps a failover to one round trip.

**Sending order**

1. A track's first copy goes before any second copy that a failover has requested.
2. Live groups go before those that are catching up.
3. Small writes are corked for up to 10 ms. The end of a group and news of a fault go at once.

Written bytes cannot be taken back, so a slow link limits how far it writes ahead. The rest waits in a bounded queue, where it can be reordered or dropped.


Much of a congested link's queue is in sockets and routers, where the sender cannot see it. The receiver therefore measures the delay from timestamps among the frames, and reports it downstream.
If the backlog lasts, it asks the sender to leave out groups that would arrive stale, so that the others stay fresh.
