# What keeps an overloaded site down

## The problem

In [the region's](region.md) run I, six of twelve relays paused for 10 s. Only 71,000 of the other six's 150,000 viewers played meanwhile, and recovery took over 40 s. In run J a site that was over full collapsed for 80 s when its sources died.
[The world](world.md) recovered from such a pause within 10 s.

## What the packets showed

Sums over all machines of run I, in thousands a second:

| Second | Viewers sent | Of which UDP | Relays took in |
|---|---|---|---|
| 60, before the pause | 208 | 92 | 214 |
| 66 | 1,698 | 1,280 | 1,033 |
| 84 | 1,293 | 933 | 1,070 |
| 110 | 467 | 238 | 840 |

- **The machines' tunnel queues what comes in, and doesn't drop it.** By 90 s viewers had sent about 12 million packets more than relays had taken, and relays then took more than was being sent until the run ended.
  That would explain run H's 75,000 packets a second each way too.
- **Three quarters of the storm was QUIC**, with a third of the viewers. quic-go sends two probes after 30 ms, and then doubles.
- **It may never stop.** It forgets a packet when it repeats it, and resets its count whenever a bare acknowledgement is acknowledged. In the world one subscription was sent over 30 times in 10 s, and the round trip of 1 s was never measured.
- Healthy relays went from 25,000 viewers to 37,000 in 2 s. Their own viewers' groups came late, so those asked their successors and dialled too.
- A relay that woke closed all its viewers on QUIC, and raised the alarm for healthy neighbours, as its own links had timed out.

## What the world lacked

`machine.tunnel` is one thread for both directions, with a short queue out and a deep one in. A packet costs it 1, and 1 more for each 2,000 bytes: the real ones carry about 220,000 small packets a second.
Libraries space their retries by the relay's audience, so a relay with a port under 1 Gbit/s now reports a proportionally larger one. That is right for small ports anyway, and makes a site at a fortieth of the size behave like the real one.

With those, half a site's pause darkened all of it for good. The twin of run J did not collapse: 95 viewers of 4,380 froze.

## The changes, in the world

`testdata/tunnel-half-pause.yaml`: 3,750 viewers, of whom 1,875 are at healthy relays. One seed a row, and each row adds to those above. Changes in one row were not measured apart.

| Change | Fewest playing in the pause | 10 s after it | Groups skipped |
|---|---|---|---|
| None; cores at 20% | 38 | 0 | 74,727 |
| The site's shortage, `max_ack_delay` of 250 ms, an idle timeout of 30 s; cores at 20% | 320 | 3,431 | 12,431 |
| The same with cores at 35%, so that packets run out first | 643 | 397 | 50,187 |
| A deeper brake, rarer probes by the server, and only the kept seats offered at once | 2,207 | 3,737 | 8,353 |
| No alarm after waking; refusals spread; silent relays counted for 20 s | 2,315 | 3,748 | 6,551 |
| Karn's algorithm in the client, with [fewer packets for each request](quic-server.md) | 2,630 | 3,750 | 5,398 |
| A grace as long as the burst | 2,628 | 3,750 | 5,411 |

About 5,000 of those skips are by viewers for whom there is no room. In the first row some libraries had an old, small figure for the audience, which made it worse.

**The shortage** is the missing fact. Viewers used to infer a full site from two refusals, which was too late for a crowd, and wrong for one whose successor alone was full: in run G such a viewer asked nobody for 5.2 s. That rule is gone.

**The grace** came from real machines, where runs O and P collapsed with the first five rows. A neighbour's movers push a burst back by 0.3 s. Everybody behind them then needed a sign of life, and 0.3 s later asked a successor.
At 12,000 such requests a second a relay had 7 of 8 cores busy, and sent a tenth of its groups. It has a price: at such a relay, a viewer whose own path fails or whose whole site falls silent notices up to 0.5 s later.

**On real machines**, six relays with 150,000 viewers and all the rows: one edge's pause harmed nobody (run R). When three paused (run S), 99,500 played throughout, and 149,793 of all 10 s after the waking. 14,000 froze as they returned.

## What failed

| Tried | Outcome |
|---|---|
| The brake slows signs of life too | It was in runs O and P. A sign costs two packets and saves a request of nine. |
| The library delays its probes by 1.5 s while it is told to stay | No gain: 1,725 played 14 s after a flood, for 1,641. Those who most needed it had lost the connection that would tell them. |
| No grace at a relay whose bursts take over 1.3 s | `testdata/slow-host.yaml` never got there, so it is untested and was left out. |
| A longer first round trip for a newcomer's hello | quic-go repeats it after a fixed 200 ms. |

## A flood of newcomers

Each newcomer makes over two dials, and a refusal on TCP is eight packets. Once they wait for a second, the kernels' repeats multiply that.

Groups skipped by those who were watching, in the world. Other changes to admission came between the rows, and seeds differ a hundredfold near the limit.

| Arrivals a second at each relay, at full size | 1,800 | 3,300 | 1,300, with three slow hosts |
|---|---|---|---|
| Before | 0, 209 and 1,860 | 21,506, and no recovery | |
| A refusal names the other relays that are full, by 16-bit marks | 1,184 and 465 | 8,058, and no recovery | 2,359 |
| And those that are late or deaf; unanswered dials there are given up | | 224 | 379 |

The second row was run U on six real relays, at 1,200 a second. Three relays whose hosts withheld cores went dark, two of them after filling to 30,000 or more, and a third of the earlier viewers were still out 28 s after the flood.
Those relays were then nearly empty and had no late turns, so they were the only ones that no refusal named. A relay now counts as late while most of its handshakes never end.

Run V repeated U with the third row, on quieter hosts. Five relays' viewers were unharmed. The sixth had the slowest processor: 6,001 of its viewers skipped, mostly within 10 s. When the flood left, 149,933 of 150,000 were playing.

At 8,300 a second, with a queue of 1 s and before both changes, 80% played 10 s after the flood and 94% after 16 s.

## A whole site

Four sites of three relays, so the others take a third more. 1,350 viewers move, by a handshake each.

| Fault | Skips | Froze | Elsewhere |
|---|---|---|---|
| Cut off | 363 | 180 | 2 froze |
| The same, when a dial to another site gets 1 ms for each 20 viewers before a second joins it | 257 | 173 | None harmed |
| Loses power | 353 | 384 | None harmed |
| The same, with that patience | 317 | 400 | None harmed |

All library viewers played again within 8 s. **P2 is not kept:** the handshakes take longer than it allows. A second spare in another site would keep it, at half as many connections again. That was not built.

On real machines, one site of five was cut off at a tenth of full size. 977 viewers skipped one group, 6,654 froze, and the library's all played again within 4 s. [Nobody elsewhere was harmed](lost-site.md).
That run was inconclusive: its 50 breaches came while the load ran late.

## What is left

- A relay resets a TLS viewer whose old group is stuck in its socket, so an overload of some seconds costs handshakes after all.
- A mover parks again 2 to 10 s after a fault. Doing so at once would add handshakes to the move itself.
- The policy did not shrink. One guess went, and the relay's word came.
