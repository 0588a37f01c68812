# What a QUIC viewer costs

## The problem

A core admitted about 170 viewers of 3 Mbit/s on QUIC and 600 on WebSocket, against 900 on TLS. The aim was twice as many, with no more packets for thin channels.

## Where the time goes

A profile of whole groups on loopback, 200 viewers on a core, before any change:

| Share | What |
|---|---|
| 42% | quic-go makes packets. Encryption is a quarter of that. Most of the rest is cache misses: it copies each packet's bytes, and keeps them until they are acknowledged. |
| 28% | `sendmsg`. Over half is the receiver's half of loopback, which cut each run into packets again. |
| 10% | Reading and handling acknowledgements |
| 9% | The scheduler and its monitor thread |
| 3% | The relay's own code |

So even with no other cost, quic-go's packer would allow little over twice as many viewers a busy core. The rest had to come from admission, which had stopped at a third of the cores.
WebSocket's profile is TLS's, with 8% more for reading a stock client's window updates, and nothing was changed there.

## Rounds

Viewers a busy core, from `bench/fanout --cores 2 --subjects quic`. Each column is one 8-core machine, on which the rows ran in turn. All have the new client.

| Relay | | | | |
|---|---|---|---|---|
| Before | 795 | 977 | 868 | 942 |
| **After** | 758 | 1,015 | 819 | 717 |
| After, with NewReno | 647 | 885 | 745 | 804 |
| After, with 2 ms of room in the window, for less in flight | 717 | 825 | 840 | 840 |
| After, with bursts of 256 KB | 622 | 929 | 694 | 862 |

The relay is no cheaper than it was. Wrong guess: one early pair on a busy machine showed a fifth gained, and it was noise. The last two rows are a constant each, in `bbr.go`.

| Change | Outcome |
|---|---|
| A raw `recvmmsg`, with no allocation while the sender stays the same | The monitor thread fell from 5.4% of the profile to 3.2%. |
| GRO on the Go client's sockets | With the new client too, 769 (695-824) against 640 (626-771), in three pairs. Some of that is loopback's own work, and browsers gain nothing. |
| GRO on the relay's sockets | Not used: a run of several connections' packets would be steered by its first. |
| Fewer acknowledgements, by asking | quic-go has no ACK_FREQUENCY. |
| Runs of 64 KB for `sendmsg` | Not built. quic-go hands over 20 KB, joining them costs a copy, and the calls' fixed cost is under 5%. |
| A QUIC stack of our own, which sends from the shared group | [Built later](quic-server.md). By the profile it is the only way to twice as many a busy core. It is also a second implementation of a security protocol to maintain. |

## Sending from the shared bytes

A fifth of the profile was quic-go copying each packet's part of a group into a frame of its own, which is cold by the time it is used again. `quic/shared-bytes.patch` has the sender
put a frame that points into the group in the stream before each packet. Relay's CPU for a 750 KB group, in µs, with 400 viewers on one core of a busy machine:

| | One after the other | Both at once, twice |
|---|---|---|
| **Copied** | 2,809 | 2,625; 2,569 |
| Shared | 2,416 | 2,738; 2,606 |

The first pair was noise: the load's own CPU, with the same program, fell by as much. The copy's misses largely move to the packer, which now reads the cold bytes, and the frames add two fifths to the garbage. Not kept.

## Several sockets

One goroutine read every connection's acknowledgements. Now there is a socket for every four cores, and a seven-instruction filter has the kernel pick one by a byte of the connection ID,
so a client whose address changes stays with its connection. On an idle machine, with 12 cores for the relay and a client without GRO, in three alternating runs:

| | One socket | **Four** |
|---|---|---|
| Packets dropped at a full socket, of 5.6 million | 30,653, 10,019, 10,024 | 0, 638, 0 |
| 1,300 viewers of 3 Mbit/s: viewers a busy core | 406, 461, 425 | 375, 446, 462 |
| Their p99 after the group is whole, ms | 807, 482, 927 | 658, 496, 484 |
| 10,000 thin viewers: viewers a busy core | 7,428, 7,912, 8,394 | 7,142, 7,305, 8,465 |

They save no CPU. They are kept because a dropped acknowledgement looks like a lossy line.

## Admitted

`scenarios/fanout/capacity-quic.yaml` and `capacity-websocket.yaml`, one core, old and new in turn, twice. Each build had its own library.

| | Before | With sending ahead and admission by room |
|---|---|---|
| QUIC, of 700 offered | 205, 205 | 699, 700, at 77% of the core |
| WebSocket, of 2,400 offered | 683, 683 | 2,400, 2,400, at 65% |

Nobody froze or skipped. In one QUIC run 21 viewers resumed just after P2's 3 s, behind an end that was held for 860 ms.

Later, by `bench/capacity 1 quic`, with 45 movers and in turn with the last release, which admitted 205 each time. Nothing above made a video viewer cheaper; the earlier figure of 360 was one run on a busy machine.

| Machine | Admitted before the movers | |
|---|---|---|
| Idle | 511, 547, 499 | Promises held. |
| Busy | 657, all 700, 484 | In the first, 9 movers were refused for 4 s, which breached P2. The cores' use read as full, at a mean of 62% of the core. The core had probably slowed since the viewers were let in. |
| Its host withheld the cores; 60 movers | 261, 459, 239 | Promises held. On two cores beside it, 120 movers were a fifth of those admitted in two runs of three; some were not served, and P2 and P4 were breached. |

## Thin channels

Packets for each 5 KB group, as the relay's writes and the packets that it receives, on a line of 20 ms:

| | Before | After |
|---|---|---|
| QUIC, library | 1.2; 1.5 | 1.3; 1.5 |
| QUIC, stock | 3.0; 3.2 | 3.0; 3.1 |
| WebTransport, library | 4.1; 2.3 | 2.2; 2.3 |
| WebTransport, stock | 5.0; 3.3 | 3.0; 3.2 |

webtransport-go has no write that doesn't wait, so a header, the bytes and the FIN each left alone. Small groups now go straight to the QUIC stream.

## Handshakes

A move onto QUIC costs the relay 2.3 ms and 142 KB of allocation. The profile is flat: TLS 13%, allocation 13%, the token 7%, growing stacks 6%, and packets and the scheduler for the rest.
Nothing there was worth its complexity, so the only change is that each socket starts its own connections.

## quic-go's private state

Short groups on a long line must end several to a packet, or a round trip passes only one. That used to lock the packer's private mutex while the FINs were set, with a timer in case
the library's order of locks made it a deadlock. Sending ahead doesn't remove the need, since stock clients still get whole groups in order. But our [sender](lossy-lines.md#quic) is asked
before each packet, with no lock held, so the FINs are now set there. The lock and the timer are gone.

[thin-viewers.md](thin-viewers.md) has two later uses. `peek` still reads five of a stream's fields under the stream's own lock, which it holds over no call. The sender learns which packets were acknowledged but not what was in them,
and the only exported way, a tracer, cost a fifth of the capacity.
