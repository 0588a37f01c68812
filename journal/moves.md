# What a move costs

## The problem

When a crowded relay dies, all its viewers dial its neighbours at once. With 15,000 that breached P2, and at 900,000 viewers the
handshakes filled the neighbours' networks and brought the mesh down. A refusal came only after the handshake, so a full relay
paid nearly the whole price for each viewer that it turned away.

`go run ./bench/moves` follows a viewer from its dial to its first group (5 KB, four packets), with certificates and tokens.
Three alternating runs on an idle 32-core EPYC VM, `GOMAXPROCS=4`, `-rounds 1`, 05732aa against 1665abb:

| | Round trips | Packets, both ways | Bytes up | Relay's CPU, µs | Viewer's CPU, µs |
|---|---|---|---|---|---|
| TLS | 5 → 3 | 33-35 → 13 | 2,042 → 824 | 1,438-1,473 → 1,085-1,115 | 1,583-1,664 → 1,139-1,176 |
| WebSocket | 5 → 4 | 36-37 → 17-19 | 2,343 → 1,120-1,157 | 1,405-1,543 → 1,162-1,193 | 1,532-1,613 → 1,212-1,283 |
| QUIC | 2 → 2 | 26-28 → 18-21 | 4,400 → 3,000 | 2,731-2,910 → 2,295-2,445 | 2,916-3,228 → 2,332-2,480 |
| WebTransport | 4 → 3 | 31-37 → 31-34 | 4,480-5,827 → 3,240 | 3,510-3,853 → 3,212-3,320 | 3,691-3,882 → 3,277-3,373 |

That is a first crowd in a fresh process. The median of several crowds, on another VM, cost less than half: 583-657 µs at the relay before, on TLS.
One TLS run took four round trips, which is the race described below. One WebTransport run stopped when the relay refused a joiner as overload.

The relay's profile before, on TLS: ML-KEM 13%, X25519 13%, the token 12%, the signature 5%, small writes 10%, garbage collection 7%.
After the first there is no large item, so **the gain is in round trips and packets, and only a quarter in CPU**.

## Round trips and packets

| Change | Saves | Gives up |
|---|---|---|
| The library opens its first streams before the relay's QMux parameters have come. Go's TLS server can't send those until the client's last flight. | A round trip on TLS | The client presumes 8 streams and 16 KB. A server that allows less would close the connection. |
| A library viewer's first group is finished without waiting for a ping's answer. | A round trip | Nothing: the library checks ages itself. |
| The socket is corked for 2 ms after the handshake, and acknowledgements are delayed from the start. | With the rows above, 20 packets | Up to 2 ms at each end. Linux only. |
| HTTP/3's settings go with the relay's first flight. | A round trip on WebTransport | Nothing; 0-RTT stays off. |
| A viewer on QUIC doesn't probe for a larger packet size. | Its probes | Nothing: it sends nothing large. The relay still probes. |
| QUIC's idle timeout is 5 s, not 3, so no keep-alive falls between 2 s groups. | Two packets a group | A stock client notices a dead relay 2 s later. The timeout is fixed before the relay can know the client. |

Half a dozen goroutines write a session's opening messages. Holding them back in the process would keep a 128 KB buffer for each
new session, just when there are thousands, so the kernel gathers them instead.

With everything in one packet, the request for a track overtook the one for notices in 61 of 2,000 joins, and its group was then sent as to a
stock client. Subscription 1 now waits up to 20 ms for subscription 0: none in 4,000.

## Cryptography

`crypto/tls` alone, CPU time of each end's thread, two runs of 1,500 on a busy machine:

| | Server, µs | Client, µs | Bytes up, down |
|---|---|---|---|
| X25519 with ML-KEM, Go's default | 461-515 | 646-712 | 1,509, 1,796 |
| X25519 | 345-349 | 462-472 | 325, 709 |
| **P-256** | 311-317 | 432-438 | 358, 742 |
| P-256, resumed | 263-291 | 281-318 | 519, 425 |
| P-256, with an RSA-2048 certificate | 1,266-1,349 | 389-455 | 358, 1,132 |

**Viewers use P-256 alone.** That gives up secrecy against somebody who records now and has a quantum computer later, for a broadcast and a
token to watch it. Sources, whose tokens can take over a channel, peers and browsers keep the hybrid, and so does a viewer that asks.

| Not built | Why |
|---|---|
| Resumption across relays | It saves the relay 8-15% of the handshake and no round trip. Every relay would need one secret, whose theft lets the thief pose as any of them, and one certificate for all their names. |
| QUIC 0-RTT | It needs that resumption, and a token that can be replayed. |
| A cache of verified tokens | A real viewer has a token of its own, which the next relay has never seen. Only the drill, whose viewers share one, would gain. An HS256 key avoids the cost, but lets every relay sign. |
| Verifying the chain once a process | The same: a real viewer is a process of its own. |
| TCP Fast Open | Its cookie comes from an earlier connection to the same address. |

## Refusing early

The relay must know who is calling before it spends anything, or refusing viewers would refuse sources too. The hello's ALPN list is the one
field that an application can set and a server can read that early, and servers ignore tokens that they don't know.

| Option | |
|---|---|
| Refuse at `accept`, or at QUIC's first packet unopened | Cheapest, but can't tell a viewer from a peer or a source. Kept only as QUIC's last limit. |
| Sources mark themselves, and the rest are refused | Locks out stock sources. |
| **Viewers mark themselves, and only they are refused** | A stock viewer costs a whole handshake, as before. |
| Refuse viewers when many TCP handshakes are unfinished | It would notice a full network, but 300 stalled hellos a second would lock everybody out. |

Each purpose has a queue, which knows how fast it has lately moved and refuses at once whoever would wait too long. In virtual time, at five
times what the queue can take, under 1% are refused only after waiting. A TCP client that hung up meanwhile is found by a peek at its socket,
which matters most after a pause, when the backlog holds nothing else.

A handshake used to be evicted after 2 s when 4,096 were in progress. Under overload that threw away paid work and looked like a crash to the
client, so a relay took 2,000 new connections a second for ever. Now only connections that have sent no hello, and would-be peers, are evicted.

**Still open.** quic-go's client sends nothing when it gives up a dial, so on QUIC the relay can't tell, and only the queue's patience bounds the waste.
A refusal on QUIC costs the relay a connection's state, since the hello is read inside one. Browsers can't name a purpose.

## Crowds on one machine

`hitless drill` on an idle 32-core VM that also runs the viewers: three regions of 12 relays, 200 channels 80 ms away, a fifth of the viewers on
QUIC, and no spare connections. Hit p99 in ms of three alternating runs, 05732aa against 2147e2f, which has other changes too. Two of the
earlier version's runs were void, as the load ran late.

| Viewers who move | Target | Before | After |
|---|---|---|---|
| 3,000, crash | 500 | 425, 375, 455 | 355, 345, 370 |
| 3,000, pause | 700 | 1,435, 1,015, 1,110 | 665, 690, 665 |
| 6,500, crash | 500 | 1,145, 865, 1,350 | **585, 680, 595** |
| Viewers who froze, in all three faults | 0 | 3,594, 473, 4,595 | 0, 0, 0 |

**15,000 still can't move on one machine.** With every thread busy a move took about 3 ms, over half of it in the viewers' processes. `crowded-relay`
itself, shortened to 46 s, kept 28 of the 32 cores busy on average at 76e358a and had a lateness p99 of 360-550 ms before any fault. All six runs were void:

| | Groups skipped | Viewers' processes late by | |
|---|---|---|---|
| With `Spare` | 2,493, 207, 22 | up to 0.7 s | Played on; hit p99 927-2,000 ms. One run breached P2 and P4 |
| Without | 15,912, 31,841, 1,668, and many more set aside | 8-12 s | Collapsed at the crash, and had not recovered 16 s later. P2 was breached in each, and P1, P3 and P4 in two |

Real viewers bring their own processors, so only a run across machines can judge that size.

So the viewers of a crowded relay make their handshake beforehand; see [spares.md](spares.md).

| Other scenarios, on a busy machine | Before | After |
|---|---|---|
| `join-storm`, lateness p99 (150), two pairs | 500, 250 | **470, 242**; nobody froze or skipped |
| `flash-crowd`, one pair, both void | 1,321 skipped; lateness p99 470 | none skipped; 153 |

Two further changes were tried on a busy machine, too noisily to settle them:

| Change | Result |
|---|---|
| Kept: newcomers' handshakes rest as soon as sends are due | `join-storm`'s lateness p99 fell from 345 and 375 to 210 and 255 ms. One run of `flash-crowd` had 435. |
| Not kept, `moves-small-read-buffer.patch`: reads begin in 8 KB, not 128 | Processes of 3,750 moving viewers held 737-789 MB, not 764-938. The hits showed no clear change. |

## Wrong guesses

- **That cryptography was most of a move.** In a crowd, the TLS handshakes were a fifth of the CPU at both ends. The rest is system calls, garbage collection,
  growing stacks and scheduling, with no one place to mend.
- **That a move on TLS took three round trips.** It took five, and nothing had counted them.
