# Emptying a slow relay

**Problem.** On real machines a host took half of an edge, neighbours [called its viewers away](half-alive.md), and 53 of its stock viewers froze. Its burst had taken only 0.9 s until then, and the next took 1.55 s. At full size such calls helped to make 2.1 million moves.

**Reproduced** on `tightSite` in `internal/check/world/slow_host_test.go`. Unlike the older scenarios it has whole groups, 5% stock viewers, and machines with a third to spare in packets. The slow relay has 527 viewers, and 34 of them are stock.

**Cause.** A count of that machine's packets showed three things.

1. **It kept sending to those who had left.** Their resets waited behind its groups, repairs and signs of life, and each of those drew another reset. The queue of incoming packets grew to a second, so every connection repeated itself.
2. **It called too late if it dropped packets.** It still sent nine tenths of what it needed, but ever more of that was repairs.
3. **Viewers were then told to park there,** and their handshakes kept it full.

Leaving is dear for the cores too. On real processes, 6,000 viewers on TLS who left at once cost a relay 115 µs each, where a group cost 55. The subscriptions' clean-up was at most a sixth of that, so it was given no later deadline.

## Choice

- For 0.5 s after it has asked for help, a relay sends nothing to viewers who have a successor. It does so only if most neighbours will answer.
- A machine that keeps dropping packets asks once a burst has taken 0.8 s and it is not keeping up.
- Any other asks from a strain of 1.6, and not 1.35, since libraries now have 1.9 s.
- No spares are sent to a slowed machine while it drops packets.

## What each gains

Each cell has the groups skipped, and then the stock viewers' freezes, in one seed. The rows that leave something out were run on a draft, whose readings took 0.8 s and not 0.5.

| | 62% withheld in 12 s | 75% in 1 s |
|---|---|---|
| Before | 93, 20 | 141, 20 |
| The draft | 0, 0 | 1, 5 |
| Without the wait | 122, 17 | 144, 16 |
| Without the earlier call | 101, 28 | 126, 24 |
| With spares still sent there | 0, 0 | 71, 20 |
| **As built,** in two seeds | 0, 0; 0, 0 | 3, 7; 0, 0 |

The test's own run of the second column still collapses, with 119 groups skipped. It differs only in when metrics are read, so that case is on a knife's edge.

A relay that runs at 45% for one second harms nobody either way. It caused 602 moves before, and now 12. One that runs at 35% or 42% for 8 s is still emptied, and nobody is harmed.

## What failed

| Tried | Groups skipped |
|---|---|
| No call, and only the gradual hand-over | 207 and 249, at 62% in 1 s and in 12 s, where there had been 99 and 93 |
| Spreading the call over 1.5 s, for the cores' sake | 61 and 198 |
| Calling later, or leaving more viewers, and nothing else | 141 to 166, at 72% and 75%, where there had been 145 and 141 |
| Braking signs of life with the groups, or slowing the pings that chase a stock viewer's group | No change |
| A wait of 1 s | 20 at 62% in 12 s: libraries that had not been called |
| That, and calling everybody | None, and the fewest freezes. It makes up to two thirds more moves, and fills the neighbours. |

## A machine that drops nothing

The real machines' transmit queues hold 25,000 packets, where the world's held 20 ms. An edge there whose host took 66% dropped nothing, but repeated 13,000 packets of TCP a second. No turn waited long, so neither the brake nor a call began, and its stock viewers skipped 99 groups.
They suffer first, since a group's end waits for their word that they have the rest. With a queue of 500 ms the world does the same.

Only the round trips show such a queue. So 16 probes in a row on TCP that have no answer after 100 ms now count as a drop. QUIC's are left out, since their answers wait for the cores too.

| Groups skipped, with that queue | 62% in 12 s | 62% in 1 s | 75% in 1 s |
|---|---|---|---|
| Before, with all of the above | 121 | 155 | 168 |
| A queue of 100 ms instead | 91 | 120 | |
| **Silent probes count,** in two seeds | 0; 0 | 128; 0 | 158 |
| Eight of them, after 80 ms, on QUIC too | 0 | 0 | 129 |

Silent probes don't count during an inrush at a sound machine. When they did, 306 movers resumed late at half a site's pause, where the test allows 250. The last row was not chosen, since a relay that is only short of cores would brake itself. A relay also brakes if nearly all of its viewers vanish together, which was not tested.

## What is left

**A machine whose incoming packets once wait for a second can stay so,** with hardly a viewer. Its neighbours' spares on QUIC then send about seven packets for each question, and each is answered. Its stock viewers lose their connections, and their handshakes wait in the same queue.

**The leaving itself takes the cores.** In the second in which 11,000 resets came, a real edge sent a fifth of its usual bytes. Ending lost connections at a lower pace would keep their seats and their turns meanwhile. The world charges nothing for a close, so it could not judge that, and it was not built.

None of this has run on real machines.
