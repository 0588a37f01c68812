# Keeping overload from feeding itself

**Problem.** On many machines, a relay that fell behind looked dead to its viewers. They dialled its neighbours, whose handshakes made
them fall behind too, and the mesh never came back. [scale.md](scale.md) has the runs that showed it.

To iterate cheaply, one region was built at full density: eight 4-core relays with viewers, two of them its gateways, 80 ms from
800 channels, a third of the viewers on QUIC. Each row is one run of 90 to 150 s, and adds to the rows above it. These machines are slow: a send
cost about 170 µs of CPU, and a move 2.5 ms.

| 64,000 viewers: sources die, an edge crashes, another pauses, a gateway crashes | Skipped | Froze | What happened |
|---|---|---|---|
| Before | 401,085 | 36,397 | Collapse at the gateway's crash |
| Pacing, refusal before the handshake, back-off, rationed signs of life, deferred advice | 743 | 13,093 | No collapse. 41,000 moves where about 27,000 were needed. |
| More grace before a sign of life; cheaper handshakes | 425,414 | 43,893 | Collapse for 15 s. So the row above was luck. |
| Collecting garbage between bursts | 508,760 | 32,041 | Source failovers met their targets. The gateway's crash still collapsed it. |
| A ration for hedges; admission by CPU; handshakes give way to the run queue | 76 | 1,708 | No collapse. The skips were 17 viewers who were refused in mid-move. |

| 200,000 offered, about twice what fits | Admitted | Before any relay fails |
|---|---|---|
| Before | all | Collapse at 100,000, for good. Each relay then took 100,000 packets a second. |
| Admission by the send window and the network | 140,000 | Collapse, for good |
| Admission by the cores too | 108,000 | Steady. 8 groups skipped. Relay failures then cost many; the crowd had rushed one relay to 21,000. |

## The loops, and what breaks each

| Loop | Break |
|---|---|
| A late group costs each viewer five signs of life a second: 125,000 packets for 25,000 viewers, ten times their groups. | At most 10,000 a second for the relay. A death during an upstream fault is noticed up to 1.5 s later. |
| A gateway that is slow for half a second makes its whole region say "cut off". Every viewer dialled up to four relays, and went on for two groups. | The advice waits until the group is nearly due, and is taken back. A relay that is cut off refuses movers. |
| A refusal came after the handshake, and the viewer was back within a second. | The hello says whether a viewer is joining or moving ([moves.md](moves.md)). Each refusal triples its wait, and after one it takes silence for fullness too. |
| Edges hedged through the gateway that was the cause, 3,500 times a second each. | A ration; see [standby.md](standby.md). |
| Handshakes queue for the cores ahead of links. | They rest in proportion to the run queue, and to the square of how late the sends are. |

## When is a relay full?

| Signal | Outcome |
|---|---|
| Bitrates against a capacity for each core | Kept, since it answers at once. It knows nothing of the machine: it allowed 38,000 here. |
| The wait for a send slot | Kept. It sees only the largest burst, so with 60% of viewers on staggered channels it warned 2 s before the collapse. |
| Delay that all viewers share | Kept, for a full network; see below. It seldom fired here. |
| Samples of Go's scheduler, which would include steal and other programs | Built (ae4c757), and lost. The sampler woke with the relay's other timers, and read 39% where 16% was used. |
| The process's CPU time | Chosen: newcomers are refused above a third of the cores. Relays at 17% to 25% survived their neighbours' failures, and at 37% they did not. |

Handshakes are left out of that time, at a nominal cost, or a flash crowd would be turned away for arriving. Each viewer admitted since the last
reading is charged in advance. Without that the gate opened for two seconds, and 8,500 who were waiting came in.

Shedding viewers who are already watching was not built. A relay that is starved for a moment would drop stock viewers who had lost nothing.

## Pacing to the network

The machines' transmit queue held 2,000 packets, and a burst wrote several times faster than it drained. Each connection sends too little for its
own congestion control to matter. So one send in every 2 ms is watched for its acknowledgement, and eight late ones in a row set a pace.

The delay on the relay's links was not used as the signal, since one busy gateway would slow all its
edges. In virtual time, 1,000 viewers' burst queued for 300 ms without a pace and under 50 ms with it.

Loss was left out at first, since viewers' own lines lose 1% to 3%. But on eight cores a burst of 7,000 was written in 60 ms, into a queue that held 20 ms.
A third was dropped and nothing was late, so no pace was ever set, and 1.5 million viewers collapsed the mesh. Now the loss in bursts is compared with the
loss outside them. A relay went from dropping 2,500 packets a second at 14,000 viewers to under 300 at 30,000. Probes by a timer missed that loss: each was the
first of its batch, and found the queue at its shortest. Judging 24 probes at a time was wrong too: with small groups one chance loss was enough, and on lines
that lose 0.5% it blamed 174 bursts of 500. The excess is now summed until it comes to three sends. The largest runs were made before that change. After it, four relays again carried
100,000 viewers with no skip or freeze, and dropped 1% to 2% of their packets; that run was void, since the load ran late.

The share lost was then counted from the first loss of the run that proved it. Four losses close together passed for most of the sends, and halved the pace for a minute. A test
showed it once in 407 runs. The share is now that of the whole burst so far. In virtual time, where the network needs 250 ms for a burst:

| The share is counted from | Runs | Last burst's length: p50, p99, max | Dropped of 20,000: p50, p99, max |
|---|---|---|---|
| The first loss | 407 | 255, 357, 408 ms | 32, 297, 351 |
| The burst's start | 1,137 | 255, 283, 291 ms | 0, 302, 448 |

Four more mistakes on the way:

- An answer that never came counted as late. A relay that woke from a pause took its departed viewers for a full network, and paced the 250 who were left
  to a window of 1.1 s. The pace also grew only with probes, which such a small crowd no longer made. Only answers count now, and it grows with time.
- On a busy machine that also ran the viewers, their answers were late at any pace. It fell to its floor, the window grew to 1.6 s, and an idle relay
  refused 840 movers for that. A learnt pace now stretches no burst past 500 ms, so only the network's own delay can refuse anybody.
- Receivers hold back their answer to a lone packet for 25 to 40 ms. With 240 viewers streaming small frames that read as a jam of a second, and movers were
  refused. Only sends of two packets or more are watched now.
- Cutting by a fixed share converges too slowly when a burst is over before its answers come. The pace is now the rate at which they came.

## Garbage

A burst of 3,200 sends took 130 ms, and every few periods 400 to 700. Each long one, on six relays, began with a collection: a burst allocates, so it
is what sets one off. The relay now collects just after a burst if the next would. The hottest source's failover went from a p99 of 242 ms to 91, and
untouched viewers from 385 to 115. A higher `GOGC` was not tried; it makes them rarer, but p99 still sees them, and it doubles the memory.

## Wrong guesses

- That packets were the limit, as the larger runs suggested. Here the network took 100,000 a second, and the cores gave out first.
- That the gateway's collapse was the viewers' stampede. In one run the groups stopped while dials were still few, which pointed to the hedges.
- That one good run meant a cure. The collapse was bistable: the same scenario held once, and failed when a tracer slowed the gateway for 3 s.

## Refusals that keep a relay full

Arrivals are left out of the measure of the cores, at the price that they have on TLS. On QUIC a handshake costs 2.3 ms, not 1, and a refused subscription about
0.4 ms, not 0.1. So a crowd that asked again every second or two kept the relay over a third busy by asking. Of 25,000 thin viewers on 8 cores, half of them on QUIC, with 20 s to get in:

| Left out | Admitted | Refusals |
|---|---|---|
| TLS's prices | 6,753; the cores were 37-41% busy, and 17% once they stopped asking | 244,000 |
| QUIC's handshake too | 24,792 | 35,000 |
| And its refusals | 24,999 and 25,000 | 52,000 and 18,000 |

The first two rows are one run each. A higher price for every refusal would hide a fifth of a small relay's real load when viewers on TLS ask again, and was not tried.

## The details at 85d7d45d

The manual gives only the outline of these.

**What connections hold**

Connections that are not watching or publishing share a bounded part of the relay's memory. Past it, those that have held the most for the longest are closed as `overloaded`. Each GiB allows about 2,400 HLS requests in progress.

As open files run out, a relay closes idle connections, but not those of viewers whose channel is down. It then refuses spare connections first, new viewers next, and sources last.
