# A QUIC server of our own

## The problem

On quic-go a packet cost a relay 5.9 µs, of which the cipher and the kernel need 1.2, and [nothing outside the library](quic-cost.md) changed that. We already read 45 of its private names.
In [the region](region.md) a relay has 9,000 viewers and 25,000 parked connections on QUIC. That was 150,000 goroutines and 5.6 GB, and each garbage collection tipped its relay.

| Option | |
|---|---|
| A fork of quic-go that sends trains of packets | A prototype doubled the viewers a core. It is outside code in our tree, and keeps the goroutines. |
| **Our own server** | Chosen: 5,900 lines, with TLS, the ciphers and QPACK from libraries. Clients stay on quic-go. |

## Decisions

| | Why |
|---|---|
| A lock for each connection, and writers send for themselves | A thin group is sealed and sent with no goroutine switch. Handing every write to a loop was not built. |
| A loop's timer is its socket's read deadline | One goroutine reads acknowledgements before it fires timeouts, and the same code runs on any `net.PacketConn`. |
| Connection IDs of 7 bytes | A client's first has 8 or more, so three more instructions in the kernel's filter give newcomers a socket of their own. |
| A record for each frame, with no pointers, and no trains | In the profile no function of the state machine has 1%. |
| Streams point into the shared group | A stream that never gets its first bytes acknowledged could keep a group for ever, so 32 such losses close the connection. |
| Each FIN's packet repeats the unacknowledged FINs before it | A series then finishes in order whatever is lost, with no polling. |
| A connection moves only to a proven address | The threefold limit would let no media through before that. |
| A hello that waits for its turn is not acknowledged | Its client would then probe at the pace of the round trip, and not after 200 ms. |
| A hello is screened whole, on a cheap connection | That reads the ALPN list exactly, however many packets it takes. |
| Left out | QUIC version 2, 0-RTT, NEW_TOKEN, the BLOCKED frames, INVALID_TOKEN, QPACK's dynamic table, and `Alt-Svc`: HLS costs less on TCP. |

## Speed

[A later round](quic-speed.md) has newer figures, and changed the loop's waiting and the records.

`bench/fanout --cores 1`, in turn with ae1f77f5. To stand in for browsers, both relays were built with `bbr`'s pace capped at 100 Mbit/s, and the viewers with a quic-go that acknowledges every 10 packets.
These are of 4bae20de, with 300 viewers. The four rows ran side by side, on a machine that ran nothing else. ae1f77f5 delivered 18-47% too few groups in ten runs of twelve, and ours all.

| Viewers a busy core | ae1f77f5 | Ours | Ratio of the medians |
|---|---|---|---|
| QUIC | 751, 754, 665 | 1,554, 1,435, 1,578 | 2.07 |
| WebTransport | 745, 704, 624 | 1,612, 1,477, 1,578 | 2.24 |
| QUIC, 20 channels, whose ingest counts too | 806, 748, 633 | 1,363, 1,149, 1,449 | **1.82** |
| WebTransport, the same | 654, 666, 556 | 1,345, 1,162, 1,333 | 2.04 |

The aim was 2,100. With one channel a viewer took 77-90 KB, from 248-344.

`bench/capacity 1 quic 2400 130` there carried 970-1,026 with the movers, on 46-52% of the core. The promises held and nobody froze, but two runs of three missed a target, which was not recorded. With 900 and 90 all were met.
The aim of 1,200 would need a higher `unordered` limit in `core/room`, which was set for quic-go. On a machine with a load average of 150, a run with 1,157 breached P2 and P4.

Earlier runs were on a machine whose load average was 40 to 600, so only their pairs compare. Of 300 viewers, ae1f77f5 refused a quarter to two thirds.

| Viewers a busy core | ae1f77f5 | Ours | Ratio in each pair |
|---|---|---|---|
| QUIC, 200 viewers | 754, 799, 898, 758, 761 | 1,797, 1,739, 1,495, 1,702, 1,649 | 2.4, 2.2, **1.7**, 2.2, 2.2 |
| QUIC, 300 | 692, 623 | 1,361, 1,678 | **1.97**, 2.7 |
| WebTransport, 200 | 855, 769, 673, 829, 804 | 1,428, 2,051, 1,758, 1,367, 1,632 | **1.7**, 2.7, 2.6, **1.6**, 2.0 |
| WebTransport, 300 | 581, 722 | 1,832, 1,818 | 3.2, 2.5 |
| QUIC, 200 of 20 channels, whose ingest counts too | 683, 617, 701, 720 | 1,250, 993, 952, 958 | **1.8, 1.6, 1.4, 1.3** |

| One run each | Before | Ours | Aim |
|---|---|---|---|
| A join on QUIC; on WebTransport (`bench/moves`; TLS took 0.90 ms) | 2.1; 2.8 ms | 0.83; 0.89 ms | 0.5; 0.8 |
| Round trips to WebTransport's first group | 4 | 3 | |
| 3,000 thin viewers and 3,000 parked connections | | 68 goroutines, and 14.7 KB of heap each | 10 KB parked |

At 80 ms and 1% loss, in 12 worlds of `lossy.yaml` with only QUIC and WebTransport, nobody skipped or froze on either server. The longest gap was 2.31-2.45 s, against 2.23-2.39 s on quic-go.

**What is left.** The bare loop serves 4,400-5,400 a core. Ours spends 40% in the kernel, of which a third is sleeping, waking and waking the viewers; 21% in the ciphers; and 4% on the copy that joins a frame's header to its bytes.
The rest is flat. `BenchmarkPacket` has the state machine at 0.92 µs a packet, cipher included. Go's poller wakes for every acknowledgement, so reading them once a millisecond would need sockets that it doesn't watch.
A join is 28% TLS, 10% the token and 17% the loops, as dear as on TCP.

## What real machines showed

| Seen | Change | Its gain alone |
|---|---|---|
| A relay's own queue overflowed, and thousands of connections with a round trip of 2 ms each probed after 30 ms. | Early probes share a budget. | 200 packets behind a queue of 170 ms become 250, not 600. |
| With that, a port that dropped was still offered 120,000 packets a second. | Later probes are clocked by the packets received, and a connection that is denied one sends nothing new. | 3,600 messages into a dead port are 1,120 packets. With no budget they are 4,000. |
| In a storm of dials, 7% of the CPU went to `hmac.New` for Initial keys, mostly on fresh pages. | Those public keys are derived on the stack. | Not timed before. They now take 3.8 KB, all of it the ciphers'. |
| Admission took 2.3 ms off its CPU reading for each join. | QUIC is priced as it now costs. | Not measured alone. |

## The check

A second model, which wrote none of it, [read](quic-gate.md) it against the security considerations of RFC 9000, 9001 and 9114. It ran quic-go, aioquic, Chromium and Firefox through 2% loss, reordering and rebinding, and saw no wrong byte.
Each fault that it found has a test:

- Streams that were over piled up behind a full window, and a closed connection kept its streams. Neither was counted.
- A cancelled HTTP/3 request did not end its handler, nor its wait for the strangers' pace.
- Junk with a connection's ID used up that connection's pace, as it had on quic-go.
- Buffers that had been read were counted, so an honest source of 1,024 channels gave way in a flood.
- The reader of a stream that was reset with its WebTransport session waited for ever.
