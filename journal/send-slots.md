# Send slots and admission

**Problem.** Aligned channels finish their groups together, so every 2 s a relay owes all its viewers 750 KB each. The order and pace of that
burst decide each viewer's lateness, and whether a failover's delay adds to it.

## Options

| Option | Outcome |
|---|---|
| A goroutine for each viewer, all woken at once | Built: `send-slots-all-at-once.patch`. Loses; see below. |
| Fixed slots over a computed window | Not built. The window needs the machine's speed: a guess too slow is lateness, and too fast is the first option again. |
| A pool of workers | Not built. On a real network nearly every send waits for it, and would keep a worker meanwhile. |
| A queue by rank, paced by the cores | Chosen. A runner starts its successor and then sends, so the next send begins when this one ends or blocks. |

Rank is fixed at connection and is the same across channels. So a viewer's slot does not depend on which channel finished first, and a
channel that a failover delayed overtakes the burst.

Three runs each, alternately, on an otherwise idle 32-core AMD EPYC, 3 Mbit/s over TLS, deliberately past capacity:

| | All at once | Slots |
|---|---|---|
| 2,400 viewers on 2 cores: lateness p99, ms | 435, 370, 265 | 217, 310, 246 (48 to 85 viewers refused) |
| Join p99, ms | 1,270, 1,195, 985 | 340, 335, 330 |
| 11,000 on 10 cores, 10,000 of them joining in 5 s: viewers who froze | 1,238, 1,623, 2,131 | 188, 334, 280 (300 to 450 refused) |
| Peak memory, MB | 585, 449, 446 | 368, 372, 373 |
| 650 movers onto 2,000 on 2 cores: viewers who froze | 1,157, 1,560, 6 | 53, 14, 0 |
| Hit max of those who stayed, ms | 308, 358, 336 | 661, 512, 521 |

The last row is the price of sending to movers first. In the 11,000 runs the load generator was itself 0.3 to 1.8 s late, so they only compare.
Two all-at-once runs also reported a breach of P1, which a smaller run did not repeat. The likely cause is the late generator reading two buffered
groups out of order; groups that follow closely are now kept apart.

Within each block of 128 ranks, viewers of one track go together. By rank alone, with several channels, each send read its group from memory afresh,
and that copy was 12-15% of the relay's time. It is now 8-10%. A viewer's slot moves by at most the block, some 25 ms on two cores.

## Wrong guesses

- **Rank for everything.** Batches of stream delivery never stop coming, so under saturation the last ranks starved: p99 1,544 ms. First come, first
  served for unfinished groups, with batches reaching 200 ms sooner, gave 191 ms.
- **Half as many runners as cores.** The idle core spun stealing the successor. One for each core: 4,137, 4,958, 4,669 viewers a busy core became 4,580, 4,979, 4,878.
- **Always yielding.** A runner behind thousands of handshakes would send once for each pass through them. It now keeps the core for as long as it waited.
  This follows from the scheduler's design, and was not measured alone.
- **Charging the network after the send began.** The successor had already started. The slot is now booked when it is taken.

## Admission

A model refuses at once, which a flash crowd needs, and a measurement is right on any machine, but a burst late. Both are used. The model sums
bitrates, weighted by transport, against a capacity, and keeps a fifth for movers. The measurement refuses when slots are over 800 ms late.

The first default was 5 Gbit/s a core, a third of what a bare write loop does. The drill's relay sent about 9.4 Gbit/s a busy core, and at 1,200
viewers a core the burst took 0.9 s, so it is 4. The measurement once refused 40% of 25,000 cheap joins, since their handshakes delayed the slots;
it now applies only above a quarter of the capacity, and ignores joiners' own waits.

## Storms of joins

With 15,000 viewers joining one 4-core relay at 900 a second, about 4,300 who were watching skipped a group. Go's scheduler has no priorities, so a runner
that yields waits for every runnable handshake, and newcomers also took their slots first. Refusing subscriptions comes too late: the handshake is already
paid for, and the client comes back with another.

Handshakes now queue before their cryptography. Each core takes one for each pass through the runnable goroutines, and fewer as sends become overdue.
Newcomers lose their early slot once sends are 100 ms behind. A fixed rate was not built, since it needs the machine's speed; nor was a full stop, since
sources and movers cannot be told from newcomers before the handshake. The two changes were measured only together.

`scenarios/fanout/join-storm.yaml`, 3,000 joining 1,500 in 2 s on one core, three runs each, side by side on a busy machine:

| | Before | After |
|---|---|---|
| Froze | 1,500, 0, 792 | 0, 0, 0 |
| Skipped | 228, 2,264, 794 | 0, 0, 0 |
| Lateness p99, ms | 1,540, 485, 1,795 | 290, 525, 400 |
| Join p99 after the handshake, ms | 5,950, 7,000, 5,150 | 505, 435, 560 |

With 9,000 joining in 1 s nobody froze, but handshakes were refused, and the drill counts 2,382 skips.
