# Keeping admission true

**The problem.** A relay tested its room only as a viewer came in. An independent test overfilled one [by changes of channel](bugs/changing-back-overfills-a-relay.md) and [by a rise in bitrate](bugs/a-risen-bitrate-overfills-a-relay.md), and took the movers' room [with a dead channel](bugs/a-dead-channel-fills-every-relay.md) and [with heavier ones](bugs/heavier-channels-take-the-movers-room.md).

The figures here are single runs in virtual time, on edges with `egress: 20Mbit/s`.

## Changes of channel

Room that was given up can be kept for the viewer, or the exchange can be tested like any request. A test would cost a viewer its seat whenever a newcomer asked between its two requests, so the room is kept.

A booking holds no seat of a token. So it ends with its session, and lasts at most twice as long as the seat did. As long as the seat was tried first, but viewers who change every 7 to 9 s then often lose it.

## When to dismiss viewers

A dismissal can be an outage for good, which is worse than a freeze. So the limit is where viewers begin to skip. The old code was filled, the bitrate was raised, and the source stalled at 92% of a group:

| Share of the port | Froze | Skipped | Breaches of P2 |
|---|---|---|---|
| 79% | 0 | 0 | 0 |
| 86% | 5 | 0 | 0 |
| 90% | 10 | 0 | 0 |
| 94% | 6 | 2 | 1 |
| 99% | 6 | 4 | 1 |

Growth up to 86% is left alone, which still leaves a tenth for movers. More may last for 10 s, and more than 97% for two groups.

- **Acting on one group** dismissed viewers for a single large one. An existing test showed that.
- **The smoothed bitrate** needs about five groups to follow a fourfold step, so two large groups in a row now set it.
- **Only growth is taken back.** A relay that movers have filled, or whose port is underrated, dismisses nobody.
- **Dismissed viewers come back as movers.** So movers get the newcomers' limit for 10 s, and those who name no group for as long as they keep asking.

Without `egress`, on a port of 200 Mbit/s, a fourfold rise left 10 breaches for viewers who were not turned away, against 80. The port's rate has to be found first.

## Room for a neighbour

A tenth covers a dead neighbour only in a large site. Each relay now reports what its viewers need of a port, and what it has free. It keeps from newcomers what the fullest neighbour would need once the others were full.

- Keeping half a port at most let an uneven pair admit 110 viewers, of whom 23 lost their picture. Half is now kept only for a neighbour that would not fit at all.
- With no allowance for the age of reports, a pair admitted 89, and 2 lost theirs. The allowance is 5% of one port.
- Movers could at first fill any relay that had a reserve to 92%. On lossy lines that froze its own viewers while another survivor had room. That limit now lasts only until the reserve is taken.
- The movers' first groups made both survivors rate their ports at about 80% of `egress`, and refuse the last mover. Movers now get the rate from before the fault.

## What it costs

More viewers than fit, of 200 kbit/s each, come in 19 s, and then one edge is killed.

| Edges | Admitted by dcde4000 | Who lost their picture | Admitted now | Share of the ports | Who lost their picture |
|---|---|---|---|---|---|
| 2 | 150 | 67 | 82 | 43% | 0 |
| 3 | 223 | 57 | 160 | 56% | 0 |
| 6 | 447 | 36 | 405 | 71% | 0 |

A site that keeps to the documented (n-1)/n of its capacity is refused nothing. One whose viewers can fall back on another site pays for room that it does not need, since a relay can't see their lists.

Two cases of the independent test put 120 and 132 viewers on a pair of edges, of which one alone carries about 85. They held at dcde4000, and now the excess is refused, even by an edge that is nearly idle. With a third edge both hold.

A single edge admits 74 as before, unless [sources are skewed or budgets are short](bugs/a-full-edge-is-late-with-its-second-copies.md), and the limits on cores have not changed.

## The share of a port

80 viewers of 1 Mbit/s came to one edge with `egress: 100Mbit/s`, and the main source was killed. All were real processes on a busy machine. The two builds alternated, three times each.

| Delivery | Standby | dcde4000 admitted | Harmed | Admitted now | Harmed |
|---|---|---|---|---|---|
| Ahead | In step | 75 (79%) | 15 skipped in one run | 75 (79%) | 15 skipped in one run, and 1 froze in another |
| Ahead | Leads by 500 ms | 75 | 15 or 16 skipped | 50 (53%) | 0 |
| Ahead | Lags by 500 ms | 75 | 0 | 57 (60%) | 0 |
| Whole | In step | 42 (44%) | 0 | 42 (44%) | 0 |
| Whole | Lags by 500 ms | 42 | 12 or 13 resumed late | 18 or 19 (20%) | 0 |

The kill in the first three rows was due 50 ms before a group's last frame. The skips in the first were not traced, but look like [a fault just after the standby's end](bugs/a-full-edge-is-late-with-its-second-copies.md). The third row's limit is for a stall, which these runs did not have.

The library's rows were run again in the same way, once [a small lead](bugs/a-full-edge-is-late-with-its-second-copies.md) had a limit:

| Standby | dcde4000 admitted | Skipped | f41d6252 admitted | Skipped |
|---|---|---|---|---|
| In step | 75 | 0 | 75 (79%) | 0 |
| Leads by 100 ms | 75 | 14 or 15 | 59 (62%) | 0 |
| Leads by 500 ms | 75 | 14 or 15 | 50 (53%) | 0 |
| Lags by 500 ms | 75 | 0 | 57 (60%) | 0 |

All rows were run a last time at the round's end, with the kill 0.3 s before a group's end, or for whole groups 50 ms after its start. Each build admitted the same in its three runs.

| Delivery | Standby | dcde4000 admitted | Harmed | Admitted now | Harmed |
|---|---|---|---|---|---|
| Ahead | In step | 75 (79%) | 0 | 75 (79%) | 0 |
| Ahead | Leads by 100 ms | 75 | 0 | 59 (62%) | 0 |
| Ahead | Leads by 500 ms | 75 | 17 or 18 skipped | 50 (53%) | 0 |
| Ahead | Lags by 500 ms | 75 | 0 | 57 (60%) | 0 |
| Whole | In step | 42 (44%) | 0 | 42 (44%) | 0 |
| Whole | Lags by 500 ms | 42 | 11 resumed late | 19 (20%) | 0 |

In virtual time, a pair of edges for 74 each admits 79 in all with sources in step, 57 if the standby lags by 500 ms, and 48 if it leads by 450. Of whole groups it admits 46, or 19 with that lag.

## Viewers a core

`bench/capacity 2 tls 5000 350` and `bench/capacity 1 quic 1900 130` ran side by side on an idle machine of 32 cores. The two builds alternated, three times each. Every promise held, and nobody froze or skipped.

| Admitted per core | dcde4000 | db100236 |
|---|---|---|
| TLS | 1,679, 1,940, 1,927 | 1,847, 1,889, 1,901 |
| QUIC | 978, 1,163, 1,097 | 1,038, 1,059, 1,153 |

## The details at 4b03ebaa

The manual gives only the outline of these.

**After admission**

| What changes | What the relay does |
|---|---|
| A viewer changes channel | It keeps the viewer's room for up to 10 s. Over a tenth more bitrate is a newcomer's request. |
| A channel is off the air | Its viewers keep their seats. |
| It is over the newcomers' limit | It hands library viewers to neighbours that have room. |
| Bitrates rise far beyond that for 10 s, or fill the network | It dismisses its newest viewers, first on the channels that rose. They move, or get `unavailable`. |

HLS counts by what was sent in the last 12 s. A new player must fit at the channel's best rendition, and none is dismissed.

Under overload, links come first, and current viewers next. Handshakes get a bounded share.
